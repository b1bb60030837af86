#!/usr/bin/env python3
"""Plants one bug at a time in a copy of the source tree and requires a test to catch it.

Mutants are the `[[mutant]]` entries of the TOML files beside this script.
Exit code: 0 if every selected mutant is caught, 1 otherwise, 2 for invalid arguments.
"""

import argparse
import enum
import os
import shlex
import signal
import subprocess
import sys
import time
import tomllib
from dataclasses import dataclass
from pathlib import Path
from typing import Any

MUTANT_DIRECTORY = Path(__file__).resolve().parent
REPOSITORY_ROOT = MUTANT_DIRECTORY.parents[1]


@dataclass(frozen=True)
class Edit:
    file: str
    original: str
    replacement: str


@dataclass(frozen=True)
class Mutant:
    """Applying `edits` must make `command` fail."""

    name: str
    edits: list[Edit]
    command: list[str]


class Outcome(enum.Enum):
    PASSED = "SURVIVED"
    FAILED = "caught"
    BUILD_ERROR = "BUILD ERROR"
    TIMEOUT = "TIMEOUT"


def parse_mutant(name: str, command: list[str], **fields: Any) -> Mutant:
    """`fields` are those of one edit, or a list of edits named `edit`."""
    return Mutant(
        name, [Edit(**edit) for edit in fields.get("edit", [fields])], command
    )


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
    if mutant.command[:2] not in (["cargo", "test"], ["cargo", "run"]):
        return "`command` must start with `cargo test` or `cargo run`"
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


def derive_build_command(command: list[str]) -> list[str]:
    """Returns the command that compiles what `command` runs."""
    options = command[2 : command.index("--")] if "--" in command else command[2:]
    subcommand = ["test", "--no-run"] if command[1] == "test" else ["build"]
    return ["cargo", *subcommand, *options]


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
                env=os.environ | {"CARGO_TARGET_DIR": str(target_directory)},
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

    def run_test(self, command: list[str], log_file: Path) -> Outcome:
        try:
            if self.run_process(derive_build_command(command), log_file) != 0:
                return Outcome.BUILD_ERROR
            exit_code = self.run_process(command, log_file)
        except subprocess.TimeoutExpired:
            return Outcome.TIMEOUT
        return Outcome.PASSED if exit_code == 0 else Outcome.FAILED

    def check_baseline(self, mutants: list[Mutant]) -> None:
        """Exits if a command fails without a mutant: its failure would prove nothing."""
        log_file = self.scratch_directory / "baseline.log"
        for command in dict.fromkeys(tuple(mutant.command) for mutant in mutants):
            if self.run_test(list(command), log_file) is not Outcome.PASSED:
                sys.exit(f"`{shlex.join(command)}` fails unmutated; see {log_file}")

    def run_mutant(self, mutant: Mutant) -> Outcome:
        paths = [self.tree / edit.file for edit in mutant.edits]
        sources = {path: path.read_text() for path in paths}
        log_file = self.scratch_directory / f"{mutant.name.replace('/', '_')}.log"
        start_time = time.monotonic()
        for path, edit in zip(paths, mutant.edits, strict=True):
            path.write_text(path.read_text().replace(edit.original, edit.replacement))
        try:
            outcome = self.run_test(mutant.command, log_file)
        finally:
            for path, source in sources.items():
                path.write_text(source)
        seconds = time.monotonic() - start_time
        print(f"{outcome.value:<12}{seconds:4.0f} s  {mutant.name}", flush=True)
        return outcome


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", nargs="*", type=Path, help="default: all mutant files")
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
        for path in arguments.files or sorted(MUTANT_DIRECTORY.glob("*.toml"))
        for mutant in load_mutants(path)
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

    runner = Runner(arguments.scratch_directory.resolve(), arguments.timeout_seconds)
    copy_source_tree(runner.tree)
    runner.check_baseline(mutants)
    caught_count = [runner.run_mutant(each) for each in mutants].count(Outcome.FAILED)
    print(f"{caught_count} of {len(mutants)} caught; logs: {runner.scratch_directory}")
    return 0 if caught_count == len(mutants) else 1


if __name__ == "__main__":
    sys.exit(main())
