"""Shows that tools/check-docs.py reports each known issue without an expected failure."""

import runpy
import subprocess
from pathlib import Path

import pytest

CHECK_DOCS = runpy.run_path(str(Path(__file__).parent.parent / "check-docs.py"))
WRAPPED_SOURCE = """
fn helper() {}

#[tokio::test(start_paused = true)]
#[ignore = "slow"]
async fn wrapped() {
    expect_failure("late", helper);
}
"""


@pytest.mark.parametrize(
    ("entry", "expected_problem"),
    [
        ("Test: `wrapped`.", None),
        ("Tests: `plain`,\n`wrapped`.", None),
        ("It mentions `wrapped`.", "second names no test"),
        ("Test: `plain`.", "no test of second is in a file with expect_failure"),
        ("Test: `helper`.", "the test helper does not exist"),
        ("Tests: `wrapped`, `deleted`.", "the test deleted does not exist"),
        ("Test: `wrapped`.\n\n### third\n", "no line for the known issue third"),
    ],
)
def test_known_issue_needs_an_expected_failure(tmp_path, entry, expected_problem):
    subprocess.run(["git", "init", "--quiet", tmp_path], check=True)
    (tmp_path / "wrapped.rs").write_text(WRAPPED_SOURCE)
    (tmp_path / "plain.rs").write_text("#[test]\nfn plain() {}\n")
    (tmp_path / "docs").mkdir()
    (tmp_path / "docs/known-issues.md").write_text(
        f"# Known issues\n\n### first\n\nTest: `wrapped`.\n\n### second\n\n{entry}\n"
    )
    (tmp_path / "README.md").write_text(
        "[1](docs/known-issues.md#first) [2](docs/known-issues.md#second)\n"
    )
    problems = list(CHECK_DOCS["find_test_problems"](tmp_path))
    if expected_problem is None:
        assert problems == []
    else:
        assert expected_problem in problems[0]
