#!/usr/bin/env python3
"""Checks the links and anchors of every Markdown file, that the indexes list every page, that the
tests which the docs name exist, and that each known issue has an expected failure and a line in the README.

`--write` regenerates journal/bugs/README.md from the titles of the bug entries.
"""

import argparse
import re
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

CODE = re.compile(r"^ *```.*?^ *```|`[^`\n]*`", re.MULTILINE | re.DOTALL)
FENCED_CODE = re.compile(r"^ *```.*?^ *```", re.MULTILINE | re.DOTALL)
TEST_LIST = re.compile(r"\bTests?: ((?:`[^`]+`,?\s*)+)")
TEST_FUNCTION = re.compile(r"#\[(?:\w+::)?test\b.*\s+(?:#\[.*\s+)*(?:async )?fn (\w+)")
FAILURE_WRAPPER = re.compile(r"\bexpect_failure\(")
BUG_INDEX_HEADER = """# Bugs

Each entry records one bug: who found it, how it showed, its cause, the fix, its test and its cost.
`tools/check-docs.py --write` generates this index.
"""


def list_files(root: Path, pattern: str) -> list[Path]:
    command = ["git", "ls-files", "--cached", "--others", "--exclude-standard", pattern]
    return [
        root / name
        for name in subprocess.check_output(command, cwd=root, text=True).splitlines()
    ]


def list_anchors(page: Path) -> set[str]:
    """Returns the anchors that GitHub derives from the headings of `page`."""
    headings = re.findall(
        r"^#+ (.*)", FENCED_CODE.sub("", page.read_text()), re.MULTILINE
    )
    return {
        re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-")
        for heading in headings
    }


def list_links(page: Path) -> Iterator[tuple[Path, str]]:
    """Yields the file and the anchor of each relative link in `page`."""
    for target in re.findall(r"\]\(([^)\s]+)\)", CODE.sub("", page.read_text())):
        if "://" not in target:
            path, _, anchor = target.partition("#")
            yield ((page.parent / path).resolve() if path else page), anchor


def format_bug_index(directory: Path) -> str:
    sections = [BUG_INDEX_HEADER]
    for area in sorted(path for path in directory.iterdir() if path.is_dir()):
        titles = {
            entry.name: entry.read_text().partition("\n")[0].lstrip("# ")
            for entry in area.glob("*.md")
        }
        rows = "".join(
            f"- [{title}]({area.name}/{name})\n"
            for name, title in sorted(titles.items())
        )
        sections.append(f"## {area.name}\n\n{rows}")
    return "\n".join(sections)


def list_cited_tests(text: str) -> list[str]:
    """Returns the function names that follow `Test:` or `Tests:` in `text`."""
    return re.findall(r"`(\w+)`", "".join(TEST_LIST.findall(text)))


def find_test_problems(root: Path) -> Iterator[str]:
    test_names: set[str] = set()
    wrapped_names: set[str] = set()
    for path in list_files(root, "*.rs"):
        source = path.read_text()
        names = TEST_FUNCTION.findall(source)
        test_names.update(names)
        if FAILURE_WRAPPER.search(source):
            wrapped_names.update(names)
    for page in list_files(root, "docs/*.md"):
        for name in list_cited_tests(page.read_text()):
            if name not in test_names:
                yield f"{page}: the test {name} does not exist"
    page = root / "docs/known-issues.md"
    readme_links = set(list_links(root / "README.md"))
    for entry in page.read_text().split("\n### ")[1:]:
        heading, names = entry.partition("\n")[0], list_cited_tests(entry)
        if (page, heading) not in readme_links:
            yield f"README.md has no line for the known issue {heading}"
        if not names:
            yield f"{page}: {heading} names no test: add a sentence Test: `name`."
        elif wrapped_names.isdisjoint(names):
            yield f"{page}: no test of {heading} is in a file with expect_failure"


def find_problems(root: Path) -> Iterator[str]:
    yield from find_test_problems(root)
    for page in list_files(root, "*.md"):
        for target, anchor in list_links(page):
            if not target.exists():
                yield f"{page}: {target} does not exist"
            elif (
                anchor and target.suffix == ".md" and anchor not in list_anchors(target)
            ):
                yield f"{page}: {target} has no heading #{anchor}"
    for index, pattern in [
        ("README.md", "docs/**/*.md"),
        ("journal/README.md", "journal/*.md"),
    ]:
        listed = {target for target, _ in list_links(root / index)} | {root / index}
        for page in sorted(set(root.glob(pattern)) - listed):
            yield f"{index} does not link to {page}"
    if (root / "journal/bugs/README.md").read_text() != format_bug_index(
        root / "journal/bugs"
    ):
        yield "journal/bugs/README.md is outdated: run tools/check-docs.py --write"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--write", action="store_true")
    root = Path(__file__).resolve().parent.parent
    if parser.parse_args().write:
        (root / "journal/bugs/README.md").write_text(
            format_bug_index(root / "journal/bugs")
        )
    problems = list(find_problems(root))
    for problem in problems:
        print(problem, file=sys.stderr)
    return 1 if problems else 0


if __name__ == "__main__":
    sys.exit(main())
