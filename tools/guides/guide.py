"""Extracts the commands of a Markdown guide, and compares their output with the shown one."""

import re
import subprocess
import textwrap
from dataclasses import dataclass, replace

ELEMENT_PATTERN = re.compile(
    r"^ *<!-- test: (?P<directive>.*?) *-->"
    r"|^(?P<indent> *)```(?P<language>[^\n]*)\n(?P<body>.*?)^(?P=indent)```",
    re.MULTILINE | re.DOTALL,
)
NUMBER = r"\d+(?:[.,]\d+)*"
HEX_STRING = r"\b[0-9a-f]{16,}\b"
TOKEN_PATTERN = re.compile(
    rf"(?P<ellipsis>\s*(?:\w*…\w*|\.\.\.)\s*)|(?P<hex>{HEX_STRING})|(?P<number>{NUMBER})|\s+|."
)
DEVNET_READY_LINE = "The network is ready."


class GuideError(Exception):
    def __init__(self, line_number: int, message: str) -> None:
        super().__init__(f"{line_number}: {message}")


@dataclass(frozen=True)
class Step:
    line_number: int = 0
    command: str = ""
    expected_lines: tuple[str, ...] = ()
    expected_exit_code: int = 0
    has_exact_numbers: bool = False
    is_retried: bool = False
    is_background: bool = False

    def find_missing_line(self, output: str) -> str | None:
        """Returns the first of `expected_lines` that does not follow the previous ones in `output`."""
        remaining_lines = iter(output.splitlines())
        for expected in self.expected_lines:
            pattern = build_line_pattern(expected, self.has_exact_numbers)
            if not any(pattern.search(line) for line in remaining_lines):
                return expected
        return None


def build_line_pattern(expected: str, has_exact_numbers: bool) -> re.Pattern[str]:
    def convert_token(token: re.Match[str]) -> str:
        if token["ellipsis"]:
            return ".*"
        if token["hex"]:
            return HEX_STRING
        if token["number"]:
            return (
                rf"(?<!\d){re.escape(token[0])}(?!\d)" if has_exact_numbers else NUMBER
            )
        return r"\s+" if token[0].isspace() else re.escape(token[0])

    return re.compile(TOKEN_PATTERN.sub(convert_token, expected.strip()))


def is_complete_command(command: str) -> bool:
    # An unterminated here-document is only a warning.
    result = subprocess.run(
        ["bash", "-n"],
        input=command + "\n",
        capture_output=True,
        text=True,
        check=False,
    )
    return not command.endswith("\\") and not result.stderr


def parse_block(body: str, first_line_number: int, options: Step) -> list[Step]:
    steps: list[Step] = []
    lines = enumerate(textwrap.dedent(body).splitlines(), first_line_number)
    for line_number, line in lines:
        if line.startswith("$ "):
            command = line.removeprefix("$ ")
            while not is_complete_command(command):
                if (continuation := next(lines, None)) is None:
                    raise GuideError(
                        line_number, "the command is incomplete or has a syntax error"
                    )
                command += "\n" + continuation[1]
            steps.append(replace(options, line_number=line_number, command=command))
        elif not steps:
            raise GuideError(line_number, "a console block must start with `$ `")
        elif line.strip(" .…"):
            steps[-1] = replace(
                steps[-1], expected_lines=(*steps[-1].expected_lines, line)
            )
    return steps


def parse_guide(text: str) -> list[Step]:
    """Returns no step unless `text` has a `start` or a `devnet` directive. CONTRIBUTING.md lists the directives."""
    steps: list[Step] = []
    options, is_started, is_skipped = Step(), False, False
    for element in ELEMENT_PATTERN.finditer(text):
        line_number = text.count("\n", 0, element.start()) + 1
        if element["directive"] is None:
            if element["language"] == "console":
                if is_started and not is_skipped:
                    steps += parse_block(element["body"], line_number + 1, options)
                options, is_skipped = Step(), False
            continue
        name, _, argument = element["directive"].partition(" ")
        if not is_started and name not in ("start", "devnet"):
            raise GuideError(
                line_number,
                f"the first directive is {name!r}, expected `start` or `devnet`",
            )
        match name, argument:
            case "start", "":
                is_started = True
            case "devnet", _:
                is_started = True
                command = f"proofledger devnet --directory . {argument}"
                steps.append(
                    Step(line_number, command, (DEVNET_READY_LINE,), is_background=True)
                )
            case "run", _ if argument:
                steps.append(
                    replace(options, line_number=line_number, command=argument)
                )
                options = Step()
            case "skip", _ if argument:
                is_skipped = True
            case "exit", _ if argument.isdecimal():
                options = replace(options, expected_exit_code=int(argument))
            case "exact", "":
                options = replace(options, has_exact_numbers=True)
            case "retry", "":
                options = replace(options, is_retried=True)
            case "background", "":
                options = replace(options, is_background=True)
            case _:
                raise GuideError(
                    line_number,
                    f"invalid directive {element['directive']!r}; see CONTRIBUTING.md",
                )
    return steps
