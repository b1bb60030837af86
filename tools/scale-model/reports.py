#!/usr/bin/env python3
"""Prints one line for each report of `proofledger bench`. Usage: reports.py REPORT..."""

import json
import sys
from pathlib import Path


def format_report(path: Path) -> str:
    # A run that has timed out leaves an empty file.
    if not path.exists() or path.stat().st_size == 0:
        return "no report"
    report = json.loads(path.read_text())
    failures = [name for name, count in report["violations"].items() if count]
    receipts = report["receipt_latency_ms"]
    windows = " ".join(f"{value:.0f}" for value in report["receipt_p99_by_5s_ms"])
    fields = [
        "passed" if report["passed"] else f"FAILED {failures + report['errors']}",
        f"p50/p99 {receipts['p50']:.0f}/{receipts['p99']:.0f} ms",
        f"by 5 s [{windows}]",
        f"{report['receipted_per_second']:.0f} of {report['offered_per_second']:.0f}/s",
        f"{report['refused_challenges']} refused",
        f"{report.get('paused_rounds')} paused rounds",
        f"{report['sends_per_submission']:.2f} sends",
        f"{report['validator']['cpu_cores_mean']:.2f} cores",
        f"generator lag {report['generator_lag_p99_ms']:.0f} ms",
    ]
    return ", ".join(fields)


if __name__ == "__main__":
    for argument in sys.argv[1:]:
        print(f"{argument}: {format_report(Path(argument))}")
