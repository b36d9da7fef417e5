#!/usr/bin/env python3
"""Compare the report of a workload from generate.py with limits derived from its graph.

Usage: check_report.py WORKLOAD REPORT
Prints one line for each figure, and exits with status 1 if any exceeds its limit.
"""

import json
import sys
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

Json = dict[str, Any]

LEVEL_OVERHEAD_MS = 5
FIXED_OVERHEAD_MS = 50
RECOVERY_RATIO = 1.3
# In these shapes, a storm shares the slots with much other work.
RECOVERY_RATIO_BY_SHAPE = {"feed": 2.5, "stream": 1.6, "inventory": 1.6}
LOOKUP_P99_MS = 10
CHURN_ACK_P99_MS = 1100
INVENTORY_NOTICE_P99_MS = 100


def compute_longest_path(facts: list[Json], get_weight: Callable[[Json], float]) -> float:
    lengths: dict[str, float] = {}
    for family in facts:
        lengths[family["name"]] = get_weight(family) + max(lengths.get(item["from"], 0) for item in family["inputs"])
    return max(lengths.values())


def list_figures(workload: Json, report: Json) -> Iterator[tuple[str, float | None, float]]:
    """Yield (name, actual, limit). An actual of None is a figure that the run failed to produce."""
    facts = workload["facts"]
    overhead_ms = FIXED_OVERHEAD_MS + LEVEL_OVERHEAD_MS * compute_longest_path(facts, lambda _: 1)
    median_chain_ms = compute_longest_path(facts, lambda family: family["compute_ms"]["median"])
    slow_chain_ms = 2 * median_chain_ms + max(family["compute_ms"]["p99"] for family in facts)
    shape = workload["name"].split("-")[0]
    ratio = RECOVERY_RATIO_BY_SHAPE.get(shape, RECOVERY_RATIO)

    yield "violation_count", report["violation_count"], 0
    yield "not converged", int(not report["converged"]), 0
    yield "lookups.refused_fraction", report["lookups"]["refused_fraction"], 0
    yield "lookups.p99_ms", report["lookups"]["p99_ms"], LOOKUP_P99_MS
    yield "stale_hit_p99_ms", report["waiting_lookups"]["stale_hit_p99_ms"] or 0, slow_chain_ms + overhead_ms
    if shape == "inventory":
        yield "writes.notice_p99_ms", report["writes"].get("notice_p99_ms"), INVENTORY_NOTICE_P99_MS
    for index, storm in enumerate(report["storms"]):
        yield f"storms[{index}].recovery_ms", storm["recovery_ms"], ratio * storm["floor_ms"] + overhead_ms
    for index, churn in enumerate(report["churns"]):
        yield f"churns[{index}].ack_p99_ms", churn["ack_p99_ms"], CHURN_ACK_P99_MS


def main(workload_path: str, report_path: str) -> int:
    workload, report = (json.loads(Path(path).read_text()) for path in (workload_path, report_path))
    misses = []
    for name, actual, limit in list_figures(workload, report):
        line = f"{name} {actual if actual is None else round(actual, 2)} (limit {limit:.0f})"
        is_met = actual is not None and actual <= limit
        print("met   " if is_met else "MISSED", line)
        if not is_met:
            misses.append(line)
    print(f"{workload['name']}: " + ("; ".join(misses) or "all limits met"))
    return 1 if misses else 0


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit("usage: check_report.py WORKLOAD REPORT")
    sys.exit(main(*sys.argv[1:]))
