#!/usr/bin/env python3
"""Executes the commands of the guides, and checks their exit codes and their output.

CONTRIBUTING.md describes the convention. Exit code: 0 if every guide passes, 1 otherwise, 2 for invalid arguments.
"""

import argparse
import os
import select
import shlex
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from guide import GuideError, Step, parse_guide

REPOSITORY_ROOT = Path(__file__).resolve().parents[2]
POLL_INTERVAL_SECONDS = 0.2
# The network namespace lets guides use fixed ports. The PID namespace ends their processes with the shell.
SHELL_COMMAND = [
    "unshare",
    "--map-root-user",
    "--net",
    "--pid",
    "--mount-proc",
    "--kill-child",
    "bash",
]
# The trap reports a failure inside a loop or a list, whose exit code is that of its last command.
SHELL_PROLOGUE = "ip link set lo up || exit; set -o pipefail -o errtrace; trap 'step_exit_code=$?' ERR"


class Shell:
    """One bash process, so that variables and the working directory persist between steps."""

    def __init__(self, directory: Path, binary: Path, timeout_seconds: float) -> None:
        self.directory = directory
        self.timeout_seconds = timeout_seconds
        self.background_steps: list[Step] = []
        for name in ("bin", "work"):
            (directory / name).mkdir()
        (directory / "bin/proofledger").symlink_to(binary)
        environment = {
            name: value
            for name, value in os.environ.items()
            if not name.startswith("PROOFLEDGER_")
        }
        environment |= {
            "PATH": f"{directory / 'bin'}:{os.environ['PATH']}",
            "REPOSITORY": str(REPOSITORY_ROOT),
        }
        self.process = subprocess.Popen(
            SHELL_COMMAND,
            cwd=directory / "work",
            env=environment,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
        self.send_line(SHELL_PROLOGUE)

    def send_line(self, line: str) -> None:
        assert self.process.stdin
        os.write(self.process.stdin.fileno(), f"{line}\n".encode())

    def get_step_file(self, step: Step, extension: str) -> Path:
        return self.directory / f"line-{step.line_number}.{extension}"

    def read_output(self, step: Step) -> str:
        return self.get_step_file(step, "log").read_text(errors="replace")

    def build_error(self, step: Step, cause: str) -> GuideError:
        message = f"{cause}\n$ {step.command}\n{self.read_output(step)}"
        for other in self.background_steps:
            if other is not step:
                message += "\n".join(
                    [
                        f"\nIn the background: {other.command}",
                        *self.read_output(other).split("\n")[-10:],
                    ]
                )
        return GuideError(step.line_number, message)

    def execute_command(self, step: Step) -> int:
        """Returns the exit code, which is 0 for a background step."""
        assert self.process.stdout
        script_file, log_file = (
            self.get_step_file(step, "sh"),
            self.get_step_file(step, "log"),
        )
        script_file.write_text(step.command + "\n")
        log_file.write_text("")
        command = f"source {shlex.quote(str(script_file))} </dev/null &>{shlex.quote(str(log_file))}"
        self.send_line(
            f"step_exit_code=0; {command} {'&' if step.is_background else ';'} echo $step_exit_code"
        )
        if not select.select([self.process.stdout], [], [], self.timeout_seconds)[0]:
            raise self.build_error(
                step, f"the command did not end within {self.timeout_seconds} s"
            )
        if not (reply := self.process.stdout.readline()):
            raise self.build_error(step, "the shell has exited")
        return int(reply)

    def run_step(self, step: Step) -> None:
        deadline = time.monotonic() + self.timeout_seconds
        exit_code = self.execute_command(step)
        if step.is_background:
            self.background_steps.append(step)
        while True:
            if exit_code != step.expected_exit_code:
                cause = (
                    f"the exit code is {exit_code}, expected {step.expected_exit_code}"
                )
            elif (
                missing_line := step.find_missing_line(self.read_output(step))
            ) is not None:
                cause = f"the output lacks the line {missing_line!r}"
            else:
                return
            if (
                not (step.is_retried or step.is_background)
                or time.monotonic() > deadline
            ):
                raise self.build_error(step, cause)
            time.sleep(POLL_INTERVAL_SECONDS)
            if step.is_retried:
                exit_code = self.execute_command(step)

    def close(self) -> None:
        self.process.kill()
        self.process.communicate()


def run_guide(guide_file: Path, binary: Path, timeout_seconds: float) -> bool:
    """Prints the result, and returns whether the guide has passed."""
    started_at = time.monotonic()
    try:
        steps = parse_guide(guide_file.read_text())
        if not steps:
            print(
                f"{guide_file}: not run, because it has no command after a `start` or `devnet` directive"
            )
            return True
        with tempfile.TemporaryDirectory(
            prefix="proofledger-guide-", ignore_cleanup_errors=True
        ) as directory:
            shell = Shell(Path(directory), binary, timeout_seconds)
            try:
                for step in steps:
                    shell.run_step(step)
            finally:
                shell.close()
    except GuideError as error:
        print(f"FAILED {guide_file}:{error}")
        return False
    print(
        f"{guide_file}: {len(steps)} commands passed in {time.monotonic() - started_at:.0f} s"
    )
    return True


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "guide_files", nargs="*", type=Path, help="default: docs/guides/*.md"
    )
    parser.add_argument(
        "--binary", type=Path, default=REPOSITORY_ROOT / "target/debug/proofledger"
    )
    parser.add_argument(
        "--timeout-seconds", type=float, default=120, help="for each command"
    )
    parser.add_argument(
        "--jobs",
        type=int,
        default=max(1, len(os.sched_getaffinity(0)) // 4),
        help="concurrent guides",
    )
    arguments = parser.parse_args()
    guide_files = arguments.guide_files or sorted(
        REPOSITORY_ROOT.glob("docs/guides/*.md")
    )
    for path in [arguments.binary, *guide_files]:
        if not path.is_file():
            parser.error(f"{path} is not a file")
    with ThreadPoolExecutor(arguments.jobs) as pool:
        binary = arguments.binary.resolve()
        results = list(
            pool.map(
                lambda path: run_guide(path, binary, arguments.timeout_seconds),
                guide_files,
            )
        )
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
