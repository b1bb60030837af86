"""The undo log reverts exactly the unsynced writes of a real process."""

import os
import signal
import subprocess
import sys
from random import Random

import pytest

from ..power_loss import UndoLog

WRITER = """
import os
for name in "0.file", "1.file":
    file = os.open(name, os.O_RDWR | os.O_CREAT)
    os.write(file, b"synced")
    os.fdatasync(file)
    os.pwrite(file, b"LOST", 4)
    os.ftruncate(file, 2)
    os.write(file, b"lost")
os.rename("0.file", "0.renamed")
"""


class TotalLoss(Random):
    def choice(self, items):
        return items[0]


def run_writer(directory, undo_log):
    environment = os.environ | undo_log.environment
    command = [sys.executable, "-c", WRITER]
    return subprocess.run(
        command, cwd=directory, env=environment, check=False
    ).returncode


def test_power_loss_keeps_only_synced_bytes_of_covered_files(tmp_path):
    undo_log = UndoLog(tmp_path, "0.")
    assert run_writer(tmp_path, undo_log) == 0
    assert undo_log.revert_writes(TotalLoss()) == 1
    assert (tmp_path / "0.renamed").read_bytes() == b"synced"
    assert (tmp_path / "1.file").read_bytes() == b"sy\0\0\0\0lost"


@pytest.mark.parametrize(
    ("crash_text", "exit_code"), [("0.file", -signal.SIGKILL), ("other", 0)]
)
def test_process_is_killed_only_at_the_sync_of_a_named_path(
    tmp_path, crash_text, exit_code
):
    undo_log = UndoLog(tmp_path, "0.")
    undo_log.set_control(crash_text=crash_text, crash_interval=1)
    assert run_writer(tmp_path, undo_log) == exit_code
