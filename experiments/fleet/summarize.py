#!/usr/bin/env python3
"""Prints the main figures of `factd bench` reports in a few lines. Usage: summarize.py REPORT..."""

import json
import sys
from pathlib import Path
from typing import Any


def format_figures(figures: dict[str, Any], *names: str) -> str:
    return " ".join(f"{name}={figures[name]:.4g}" for name in names if figures.get(name) is not None)


def print_report(report: dict[str, Any]) -> None:
    print(report["name"], format_figures(report, "violation_count", "election_count"), f"{report['converged']=}")
    servers = report["servers"]
    print(format_figures(servers, "measurement_cpu_s"), format_figures(report["clients"], *report["clients"]))
    threads = sorted(servers.get("threads", {}).items(), key=lambda item: -item[1]["cpu_s"])
    print(*(f"{name}:{usage['cpu_s']:.0f}s/{usage['context_switch_count'] // 1000}k" for name, usage in threads[:8]))
    for name in ("lookups", "writes"):
        print(name, format_figures(report.get(name, {}), "p50_ms", "p99_ms", "refused_fraction", "notice_p99_ms"))
    for storm in report.get("storms", []):
        print(
            "storm",
            format_figures(storm, "recovery_ms", "recovery_ratio"),
            format_figures(storm.get("lookups", {}), "p50_ms", "p99_ms"),
            format_figures(storm.get("waiting_lookups", {}), "stale_hit_p99_ms"),
        )
    if "peak" in report:
        print(json.dumps(report["peak"]))


for path in sys.argv[1:]:
    print_report(json.loads(Path(path).read_text()))
