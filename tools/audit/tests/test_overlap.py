"""A short run of overlapping faults keeps every promise, and its doctored copies do not."""

from ..overlap.checks import CHECKS
from ..overlap.mutations import MUTATIONS
from ..overlap.sweep import check_seed
from .conftest import BINARY

# Its first faults include a power loss.
SEED = 2
# These need a handover, a restart or an extent, for which the run is too short.
LONG_RUN_CHECKS = {"epochs", "grace", "retrievals"}


def test_every_check_has_a_mutation():
    assert CHECKS.keys() == {check for check, _ in MUTATIONS.values()}


def test_short_run_keeps_every_promise(tmp_path):
    report = check_seed(SEED, 22, tmp_path, BINARY, None)
    assert report.examples == {}
    assert report.counts["reverted_pages"] > 0
    failed_checks = {MUTATIONS[name][0] for name in report.detections}
    assert failed_checks >= CHECKS.keys() - LONG_RUN_CHECKS
