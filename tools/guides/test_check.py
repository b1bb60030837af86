"""Shows that the runner accepts a correct guide, and rejects each kind of wrong one."""

from pathlib import Path

import pytest
from check import run_guide

CORRECT_GUIDE = """
```console
$ false # precedes the start
```
<!-- test: start -->
<!-- test: run echo hidden > step.txt -->
1. A list item.

   ```console
   $ mkdir inner && cd inner
   $ name=north
   $ cat - ../step.txt <<END
   $name 12.5 ms  0123456789abcdef
   not shown
   END
   north 3 ms fedcba9876543210
   hid…
   ```

```sh
false
```
<!-- test: skip it needs another machine -->
```console
$ false
```
<!-- test: exit 3 -->
```console
$ sh -c \\
    'exit 3'
```
<!-- test: background -->
```console
$ echo started; sleep 0.3; echo 4 of 4 > ready.txt; sleep 1000
started
```
<!-- test: retry -->
<!-- test: exact -->
```console
$ cat ready.txt
4 of 4
```
"""


def check_text(directory: Path, text: str, timeout_seconds: float) -> bool:
    guide_file = directory / "guide.md"
    guide_file.write_text(text)
    return run_guide(guide_file, Path("/bin/false"), timeout_seconds)


def test_correct_guide_passes(
    tmp_path: Path, capsys: pytest.CaptureFixture[str]
) -> None:
    assert check_text(tmp_path, CORRECT_GUIDE, 60)
    assert "7 commands passed" in capsys.readouterr().out


@pytest.mark.parametrize(
    ("directive", "block", "expected_message"),
    [
        ("start", "$ proofledger status", "guide.md:4: the exit code is 1, expected 0"),
        ("start", "$ false | cat", "the exit code is 1"),
        (
            "start",
            "$ for code in 2 0; do sh -c 'exit $0' $code; done",
            "the exit code is 2",
        ),
        ("start", "$ test -d absent && echo found", "the exit code is 1"),
        ("exit 3", "$ true", "the exit code is 0, expected 3"),
        ("start", "$ echo missing\nproved", "lacks the line 'proved'"),
        ("start", "$ printf 'one\\ntwo\\n'\ntwo\none", "lacks the line 'one'"),
        ("exact", "$ echo 14 of 4\n4 of 4", "lacks the line '4 of 4'"),
        ("retry", "$ false", "the exit code is 1"),
        ("background", "$ sleep 1000\nready", "lacks the line 'ready'"),
        ("devnet", "$ true", "lacks the line 'The network is ready.'"),
        ("start", "$ sleep 1000", "did not end within"),
        ("start", "$ exit", "the shell has exited"),
        ("start", "$ echo 'unterminated", "incomplete"),
        ("start", "true", "must start with `$ `"),
        ("rerty", "$ true", "invalid directive 'rerty'"),
        ("skip", "$ false", "invalid directive 'skip'"),
    ],
)
def test_wrong_guide_fails(
    tmp_path: Path,
    capsys: pytest.CaptureFixture[str],
    directive: str,
    block: str,
    expected_message: str,
) -> None:
    text = (
        f"<!-- test: start -->\n<!-- test: {directive} -->\n```console\n{block}\n```\n"
    )
    assert not check_text(tmp_path, text, 2)
    assert expected_message in capsys.readouterr().out
