"""Simulates a power loss by reverting the unsynced writes that power_loss.c has logged.

Creations, renames and deletions of files are not reverted.
"""

import shutil
from pathlib import Path
from random import Random
from struct import Struct

from .network import run_command

PAGE_SIZE = 4096
# The offset and length of the replaced bytes, and the file's earlier size.
ENTRY_HEADER = Struct("<QQQ")


def compute_synced_content(content: bytes, log: bytes) -> bytearray:
    entries, position = [], 0
    while position + ENTRY_HEADER.size <= len(log):
        offset, length, size = ENTRY_HEADER.unpack_from(log, position)
        start = position + ENTRY_HEADER.size
        position = start + length
        if position <= len(log):
            entries.append((offset, log[start:position], size))
    synced = bytearray(content)
    for offset, replaced, size in reversed(entries):
        del synced[size:]
        synced.extend(bytes(size - len(synced)))
        synced[offset : offset + len(replaced)] = replaced
    return synced


class UndoLog:
    """Covers the files in `directory` whose relative path starts with `prefix`."""

    def __init__(self, directory: Path, prefix: str) -> None:
        directory = directory.resolve()
        library = directory / "power_loss.so"
        if not library.exists():
            source = Path(__file__).with_suffix(".c")
            run_command("cc", "-O2", "-shared", "-fPIC", source, "-o", library)
        self._directory = directory / f"undo-{prefix}d"
        self.environment = {
            "LD_PRELOAD": str(library),
            "UNDO_PATH_PREFIX": str(directory / prefix),
            "UNDO_DIRECTORY": str(self._directory),
        }
        self.clear_entries()

    def clear_entries(self) -> None:
        """Treats every write as synced, and resets the control file."""
        shutil.rmtree(self._directory, ignore_errors=True)
        self._directory.mkdir()

    def set_control(
        self, sync_delay_ms: int = 0, crash_text: str = "", crash_interval: int = 2
    ) -> None:
        """The process is killed at one in `crash_interval` syncs of the paths that contain `crash_text`."""
        control = f"{1000 * sync_delay_ms} {crash_interval} {crash_text}"
        (self._directory / "control").write_text(control)

    def revert_writes(self, random: Random) -> int:
        """Reverts all, half or a tenth of each file's unsynced pages. Returns their count."""
        page_count = 0
        for log_file in self._directory.glob("*.log"):
            if not (path := log_file.with_suffix(".data")).exists():
                continue
            keep_probability = random.choice([0, 0, 0.5, 0.9])
            content = path.read_bytes()
            result = compute_synced_content(content, log_file.read_bytes())
            if random.random() < keep_probability:
                result.extend(bytes(max(0, len(content) - len(result))))
            for start in range(0, len(content), PAGE_SIZE):
                page = slice(start, min(start + PAGE_SIZE, len(content)))
                if result[page] == content[page]:
                    continue
                if page.stop <= len(result) and random.random() < keep_probability:
                    result[page] = content[page]
                else:
                    page_count += 1
            path.write_bytes(result)
        self.clear_entries()
        return page_count
