#!/usr/bin/env python3
"""Prints where the time of a run of `sample.py` went, as Markdown tables.

Usage: summarize.py DIRECTORY, which holds `validator-N/node.log` and `samples.jsonl` at any depth.
"""

import json
import re
import sys
from bisect import bisect_right
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from datetime import datetime
from itertools import pairwise
from math import inf
from pathlib import Path
from statistics import fmean, median

EVENT_PATTERN = re.compile(r"(\S+) TRACE timeline: (\w+) (.*)")
FRAGMENT_STEPS = ("received", "acknowledged", "promised", "evaluated")
CHECKPOINT_STEPS = ("checkpoint", "certificate")
LISTED_VALIDATOR_COUNT = 6

# The first time of each step in milliseconds, by validator. The author logs the steps that name a
# peer, so those are by peer, and on the author's clock.
Steps = dict[str, dict[int, float]]


@dataclass
class Opening:
    author: int
    time: float
    batch_count: int
    mean_wait: float


@dataclass
class Run:
    directories: dict[int, Path]
    steps: dict[str, Steps] = field(
        default_factory=lambda: defaultdict(lambda: defaultdict(dict))
    )
    openings: dict[str, Opening] = field(default_factory=dict)
    # The end and the duration of each write of a validator's log.
    syncs: dict[int, list[tuple[float, float]]] = field(
        default_factory=lambda: defaultdict(list)
    )
    # The least difference between a message's two timestamps, by sender and recipient.
    min_transits: dict[tuple[int, int], float] = field(default_factory=dict)

    # The ticks of all validators in which each limit kept batches in the mempool.
    limit_counts: Counter[str] = field(default_factory=Counter)
    # The sums of `fragment_count` and `attested_count` over all validators' commits.
    commit_counts: Counter[str] = field(default_factory=Counter)

    def get_round_trip(self, first: int, second: int) -> float:
        return self.min_transits[first, second] + self.min_transits[second, first]


def read_run(root: Path) -> Run:
    paths = root.glob("**/validator-*/node.log")
    run = Run({int(path.parent.name.split("-")[1]): path.parent for path in paths})
    for validator, directory in run.directories.items():
        for timestamp, step, text in EVENT_PATTERN.findall(
            (directory / "node.log").read_text()
        ):
            time = datetime.fromisoformat(timestamp).timestamp() * 1000
            fields = dict(pair.split("=") for pair in text.split())
            if step == "synced":
                run.syncs[validator].append((time, int(fields["duration_us"]) / 1000))
            elif step == "blocked":
                run.limit_counts[fields["limit"]] += 1
            elif step == "committed":
                run.commit_counts.update({k: int(v) for k, v in fields.items()})
            elif step == "opened":
                count, total_wait = (
                    int(fields["batch_count"]),
                    int(fields["total_wait_us"]) / 1000,
                )
                run.openings[fields["id"]] = Opening(
                    validator, time, count, total_wait / count
                )
            else:
                run.steps[fields["id"]][step].setdefault(
                    int(fields.get("peer", validator)), time
                )
    for key, opening in run.openings.items():
        steps = run.steps[key]
        for peer in steps["promised"].keys() & steps["acknowledged"].keys():
            with_peer = {name: times.get(peer, inf) for name, times in steps.items()}
            for pair, transit in (
                ((opening.author, peer), with_peer["received"] - with_peer["sent"]),
                (
                    (peer, opening.author),
                    with_peer["promised"] - with_peer["acknowledged"],
                ),
            ):
                run.min_transits[pair] = min(transit, run.min_transits.get(pair, inf))
    return run


def estimate_clock_offsets(run: Run) -> dict[int, float]:
    """Assumes that the fastest messages of both directions of a link take equally long."""
    differences = defaultdict(list)
    for (sender, recipient), transit in run.min_transits.items():
        differences[recipient].append(
            (transit - run.min_transits[recipient, sender]) / 2
        )
    return defaultdict(
        float, {validator: fmean(each) for validator, each in differences.items()}
    )


def compute_quantile(values: Iterable[float], fraction: float) -> float:
    ordered = sorted(values)
    return ordered[round(fraction * (len(ordered) - 1))]


def print_table(
    title: str, header: Sequence[str], rows: Iterable[Sequence[str]]
) -> None:
    print(f"\n{title}\n")
    for row in (header, ["---"] * len(header), *rows):
        print("|", " | ".join(row), "|")


def split_receipt_time(run: Run, key: str) -> dict[str, float]:
    """Follows the fragment through the witness whose promise completed the quorum."""
    opening, steps = run.openings[key], run.steps[key]
    ((witness, certified_at),) = steps["certified"].items()
    sent, received, acknowledged, promised = (
        steps[name][witness]
        for name in ("sent", "received", "acknowledged", "promised")
    )
    syncs = run.syncs[witness]
    sync_duration = syncs[bisect_right(syncs, (acknowledged, inf)) - 1][1]
    sync_duration = min(sync_duration, acknowledged - received)
    round_trip = run.get_round_trip(opening.author, witness)
    return {
        "Waiting in the author's mempool": opening.mean_wait,
        "Waiting for the witness's window": sent - opening.time,
        "The link's least round trip": round_trip,
        "Sending, jitter, and waiting in sockets": (
            promised - sent - (acknowledged - received) - round_trip
        ),
        "Waiting for the witness's tick, disk or CPU": acknowledged
        - received
        - sync_duration,
        "The witness's write and sync": sync_duration,
        "Verifying the promises": certified_at - promised,
        "Total": opening.mean_wait + certified_at - opening.time,
    }


def print_receipt_path(run: Run) -> None:
    paths, uncertified_count = [], 0
    for key, opening in run.openings.items():
        try:
            paths += [split_receipt_time(run, key)] * opening.batch_count
        except (KeyError, ValueError):
            uncertified_count += opening.batch_count
    paths.sort(key=lambda path: path["Total"])
    groups = [
        paths[len(paths) * 45 // 100 : len(paths) * 55 // 100],
        paths[-len(paths) // 100 :],
    ]
    print_table(
        f"From admission to a certified receipt, in ms ({len(paths)} batches, and"
        f" {uncertified_count} without promises or with an incomplete log)",
        ["Part", "Typical", "Slowest 1%"],
        (
            [name, *(f"{fmean(p[name] for p in each):.1f}" for each in groups)]
            for name in paths[0]
        ),
    )


def print_phases(run: Run) -> Counter[int]:
    """Returns how often each validator's promise was latest, apart from the link's round trip."""
    offsets, rows = estimate_clock_offsets(run), []
    last_counts: Counter[int] = Counter()
    for step in FRAGMENT_STEPS + CHECKPOINT_STEPS:
        spreads = []
        for key, steps in run.steps.items():
            times = {each: time - offsets[each] for each, time in steps[step].items()}
            if not times or (step in FRAGMENT_STEPS and key not in run.openings):
                continue
            if step in CHECKPOINT_STEPS:
                start = min(
                    (t - offsets[v] for v, t in steps["checkpoint"].items()),
                    default=inf,
                )
            elif step == "promised":
                opening, times = run.openings[key], steps[step]
                start = opening.time
                linked = [
                    each for each in times if (opening.author, each) in run.min_transits
                ]
                excess = {
                    each: times[each] - run.get_round_trip(opening.author, each)
                    for each in linked
                }
                last_counts.update(sorted(excess, key=excess.__getitem__)[-1:])
            else:
                start = run.openings[key].time - offsets[run.openings[key].author]
            spreads.append(
                [compute_quantile(times.values(), q) - start for q in (0.5, 0.9, 1)]
            )
        cells = (
            f"{median(column):.0f} / {compute_quantile(column, 0.99):.0f}"
            for column in zip(*spreads, strict=True)
        )
        rows.append([step, *cells])
    print_table(
        "Time in ms until validators had finished a phase, from the fragment's opening or the"
        " checkpoint's first computation: median / p99",
        ["Phase", "Half", "90%", "The last"],
        rows,
    )
    return last_counts


def measure_rates(
    run: Run, validator: int, start: float, end: float
) -> dict[str, float]:
    """Returns the growth of each counter per second. A restart resets some, which is left out."""
    lines = (run.directories[validator] / "samples.jsonl").read_text().splitlines()
    samples = [
        each for each in map(json.loads, lines) if start <= each["time"] * 1000 <= end
    ]
    rates: dict[str, float] = defaultdict(float)
    for before, after in pairwise(samples):
        for name, value in after["counters"].items():
            growth = max(0, value - before["counters"].get(name, 0))
            rates[name] += growth / (samples[-1]["time"] - samples[0]["time"])
    rates["running, all threads"] = sum(
        v for k, v in rates.items() if k.startswith("running ")
    )
    durations = [
        duration for time, duration in run.syncs[validator] if start <= time <= end
    ]
    rates["log writing or syncing"] = sum(durations) / (end - start)
    rates["sync p99, ms"] = compute_quantile(durations or [0], 0.99)
    return rates


def print_resources(run: Run, last_counts: Counter[int]) -> None:
    times = [
        each.time for each in run.openings.values() for _ in range(each.batch_count)
    ]
    start, end = compute_quantile(times, 0.1), compute_quantile(times, 0.9)
    rates = {each: measure_rates(run, each, start, end) for each in run.directories}
    names = sorted(
        {name for each in rates.values() for name, rate in each.items() if rate >= 0.01}
    )
    print_table(
        f"Per second and validator, in the {(end - start) / 1000:.0f} s with the middle 80% of the"
        " batches. Times are in cores; a runnable thread waits for a core",
        ["Counter", "Median", "90%", "Highest"],
        (
            [
                name,
                *(
                    f"{compute_quantile((r[name] for r in rates.values()), q):.2f}"
                    for q in (0.5, 0.9, 1)
                ),
            ]
            for name in names
        ),
    )
    columns = [
        "running sequencer",
        "runnable sequencer",
        "machine steal",
        "sync p99, ms",
        "sent_megabytes",
    ]
    print_table(
        "The validators whose promise came last, apart from the link's round trip",
        ["Validator", "Share of fragments", *columns],
        (
            [
                str(each),
                f"{count / last_counts.total():.0%}",
                *(f"{rates[each][name]:.2f}" for name in columns),
            ]
            for each, count in last_counts.most_common(LISTED_VALIDATOR_COUNT)
        ),
    )


def print_limits(run: Run) -> None:
    print_table(
        "The limits that kept batches in a mempool",
        ["Limit", "Ticks per validator"],
        (
            [name, f"{count / len(run.directories):.1f}"]
            for name, count in run.limit_counts.most_common()
        ),
    )
    counts = run.commit_counts
    fraction = counts["attested_count"] / max(1, counts["fragment_count"])
    print(f"\n{fraction:.1%} of the fragments were attested before their evaluation.")


def main() -> None:
    run = read_run(Path(sys.argv[1]))
    print_receipt_path(run)
    print_limits(run)
    print_resources(run, print_phases(run))


if __name__ == "__main__":
    main()
