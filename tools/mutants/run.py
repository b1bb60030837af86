#!/usr/bin/env python3
"""Plants one bug at a time in a copy of the source tree and requires a test to catch it.

Mutants are the `[[mutant]]` entries of `safety.toml`.
Exit code: 0 if every selected mutant is caught, 1 otherwise, 2 for invalid arguments.
"""

import argparse
import enum
import os
import shutil
import signal
import subprocess
import sys
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

MUTANT_DIRECTORY = Path(__file__).resolve().parent
REPOSITORY_ROOT = MUTANT_DIRECTORY.parents[1]
# Each mutant costs a build, which takes a third of the time with these settings.
BUILD_ENVIRONMENT = {
    "CARGO_PROFILE_DEV_OPT_LEVEL": "1",
    "CARGO_PROFILE_DEV_DEBUG": "false",
    "CARGO_PROFILE_DEV_STRIP": "symbols",
    "CARGO_INCREMENTAL": "1",
}


@dataclass(frozen=True)
class Edit:
    file: str
    original: str
    replacement: str


@dataclass(frozen=True)
class Mutant:
    """Applying `edits` must make `cargo test` with the arguments `test` fail."""

    name: str
    edits: list[Edit]
    test: str


class Outcome(enum.Enum):
    PASSED = "SURVIVED"
    FAILED = "caught"
    BUILD_ERROR = "BUILD ERROR"
    TIMEOUT = "TIMEOUT"


def parse_mutant(name: str, test: str, **fields: Any) -> Mutant:
    """`fields` are those of one edit, or a list of edits named `edit`."""
    return Mutant(name, [Edit(**edit) for edit in fields.get("edit", [fields])], test)


def load_mutants(path: Path) -> list[Mutant]:
    try:
        entries = tomllib.loads(path.read_text())["mutant"]
        return [parse_mutant(**entry) for entry in entries]
    except (OSError, KeyError, TypeError, tomllib.TOMLDecodeError) as error:
        sys.exit(f"{path}: invalid mutant file: {error!r}")


def find_definition_error(mutant: Mutant) -> str | None:
    for edit in mutant.edits:
        source_file = REPOSITORY_ROOT / edit.file
        if not source_file.is_file():
            return f"file {edit.file} does not exist"
        match_count = source_file.read_text().count(edit.original)
        if match_count != 1:
            return f"`original` occurs {match_count} times in {edit.file}, expected 1"
    return None


def copy_source_tree(tree: Path) -> None:
    """Updates `tree`. Unchanged files keep their timestamps, so builds stay cached."""
    listing = subprocess.check_output(
        ["git", "ls-files", "-z", "--cached", "--others", "--exclude-standard"],
        cwd=REPOSITORY_ROOT,
        text=True,
    )
    names = {name for name in listing.split("\0") if (REPOSITORY_ROOT / name).is_file()}
    for path in list(tree.rglob("*")):
        if path.is_file() and str(path.relative_to(tree)) not in names:
            path.unlink()
    for name in names:
        content = (REPOSITORY_ROOT / name).read_bytes()
        destination = tree / name
        if not destination.is_file() or destination.read_bytes() != content:
            destination.parent.mkdir(parents=True, exist_ok=True)
            destination.write_bytes(content)


def copy_or_link(source: str, destination: str) -> None:
    """Links the libraries of other projects, which no mutant builds again."""
    path = Path(source)
    is_library = path.suffix in (".rlib", ".rmeta", ".so", ".a", ".o")
    if is_library and "proofledger" not in path.name:
        os.link(source, destination)
    else:
        shutil.copy2(source, destination)


@dataclass(frozen=True)
class Runner:
    scratch_directory: Path
    timeout_seconds: float

    @property
    def tree(self) -> Path:
        return self.scratch_directory / "tree"

    def run_process(self, command: list[str], log_file: Path) -> int:
        target_directory = self.scratch_directory / "target"
        with log_file.open("w") as log:
            process = subprocess.Popen(
                command,
                cwd=self.tree,
                env=os.environ
                | BUILD_ENVIRONMENT
                | {"CARGO_TARGET_DIR": str(target_directory)},
                stdout=log,
                stderr=subprocess.STDOUT,
                process_group=0,
            )
            try:
                return process.wait(self.timeout_seconds)
            finally:
                # Killing only cargo would leave the test binary running.
                if process.poll() is None:
                    os.killpg(process.pid, signal.SIGKILL)
                    process.wait()

    def run_test(self, test: str, log_file: Path) -> Outcome:
        command = ["cargo", "test", *test.split()]
        try:
            if self.run_process([*command, "--no-run"], log_file) != 0:
                return Outcome.BUILD_ERROR
            exit_code = self.run_process(command, log_file)
        except subprocess.TimeoutExpired:
            return Outcome.TIMEOUT
        return Outcome.PASSED if exit_code == 0 else Outcome.FAILED

    def check_baseline(self, mutants: list[Mutant], job_count: int) -> None:
        """Exits if a test fails without a mutant: its failure would prove nothing."""

        def check_test(index: int, test: str) -> None:
            log_file = self.scratch_directory / f"baseline-{index}.log"
            if self.run_test(test, log_file) is not Outcome.PASSED:
                sys.exit(f"`cargo test {test}` fails unmutated; see {log_file}")

        tests = dict.fromkeys(mutant.test for mutant in mutants)
        with ThreadPoolExecutor(job_count) as executor:
            list(executor.map(check_test, range(len(tests)), tests))

    def remove_test_outputs(self) -> None:
        """Keeps only the libraries. The incremental caches of all tests would take 5 GB per job."""
        directory = self.scratch_directory / "target" / "debug"
        shutil.rmtree(directory / "incremental", ignore_errors=True)
        for path in directory.glob("deps/*"):
            if path.is_file() and not path.suffix:
                path.unlink()

    def create_copy(self, index: int) -> "Runner":
        """Copies the tree with its build cache, so that another mutant can run beside this one."""
        directory = self.scratch_directory.with_name(str(index))
        shutil.rmtree(directory, ignore_errors=True)
        shutil.copytree(self.scratch_directory, directory, copy_function=copy_or_link)
        return replace(self, scratch_directory=directory)

    def run_mutant(self, mutant: Mutant) -> Outcome:
        paths = [self.tree / edit.file for edit in mutant.edits]
        sources = {path: path.read_text() for path in paths}
        log_file = self.scratch_directory / f"{mutant.name.replace('/', '_')}.log"
        start_time = time.monotonic()
        for path, edit in zip(paths, mutant.edits, strict=True):
            path.write_text(path.read_text().replace(edit.original, edit.replacement))
        try:
            outcome = self.run_test(mutant.test, log_file)
        finally:
            for path, source in sources.items():
                path.write_text(source)
        seconds = time.monotonic() - start_time
        print(f"{outcome.value:<12}{seconds:4.0f} s  {mutant.name}", flush=True)
        return outcome


def group_mutants(mutants: list[Mutant]) -> list[list[Mutant]]:
    """Groups the mutants by the binaries of their tests, largest group first."""
    groups: dict[str, list[Mutant]] = {}
    for mutant in sorted(mutants, key=lambda mutant: mutant.edits[0].file):
        groups.setdefault(mutant.test.rpartition(" ")[0], []).append(mutant)
    return sorted(groups.values(), key=len, reverse=True)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--jobs", type=int, default=1, help="mutants that run at once")
    parser.add_argument(
        "--name", action="append", help="select mutants whose name contains NAME"
    )
    parser.add_argument(
        "--check", action="store_true", help="only validate the mutant definitions"
    )
    parser.add_argument(
        "--scratch-directory",
        type=Path,
        default=REPOSITORY_ROOT / "target" / "mutants",
        help="holds the source copy, its build cache and one log per mutant",
    )
    parser.add_argument("--timeout-seconds", type=float, default=1800)
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments()
    mutants = [
        mutant
        for mutant in load_mutants(MUTANT_DIRECTORY / "safety.toml")
        if any(name in mutant.name for name in arguments.name or [""])
    ]
    if not mutants:
        sys.exit("no mutant matches the arguments")
    errors = [
        f"{mutant.name}: {error}"
        for mutant in mutants
        if (error := find_definition_error(mutant))
    ]
    if errors:
        sys.exit("\n".join(errors))
    if arguments.check:
        print(f"{len(mutants)} mutant definitions are valid")
        return 0

    scratch_directory = arguments.scratch_directory.resolve()
    first = Runner(scratch_directory / "0", arguments.timeout_seconds)
    copy_source_tree(first.tree)
    first.check_baseline(mutants, arguments.jobs)
    first.remove_test_outputs()
    runners = [first, *map(first.create_copy, range(1, arguments.jobs))]
    remaining = iter(group_mutants(mutants))

    def run_remaining(runner: Runner) -> int:
        outcomes: list[Outcome] = []
        for group in remaining:
            outcomes.extend(map(runner.run_mutant, group))
            runner.remove_test_outputs()
        return outcomes.count(Outcome.FAILED)

    with ThreadPoolExecutor(len(runners)) as executor:
        caught_count = sum(executor.map(run_remaining, runners))
    print(f"{caught_count} of {len(mutants)} caught; logs: {scratch_directory}")
    return 0 if caught_count == len(mutants) else 1


if __name__ == "__main__":
    sys.exit(main())
