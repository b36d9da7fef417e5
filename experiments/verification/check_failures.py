#!/usr/bin/env python3
"""Checks P1 to P6 under load, during a zone loss with a restart or during a rolling upgrade.

Run it from the repository root. The graph and the traffic are those of fulwood-small.json. An upgrade
uses a copy of this checkout whose feature level and newest wire version are higher by one.
"""

import argparse
import json
import re
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

from next_release import build_next_release

Event = dict[str, Any]


def create_fault(at_s: float, fault_type: str, target: int | str, duration_s: float) -> Event:
    return {"at_s": at_s, "type": fault_type, "target": target, "duration_s": duration_s}


def list_zone_events() -> list[Event]:
    """One restart follows the demotions, and one the return of the zone."""
    return [
        create_fault(5, "kill_zone", 0, 45),
        create_fault(20, "kill_node", 1, 2),
        create_fault(80, "kill_node", "leader", 2),
    ]


def list_upgrade_events(build: Path, step_s: float, has_faults: bool, node_count: int) -> list[Event]:
    events: list[Event] = [
        {"at_s": 2, "type": "restart_nodes", "build": str(build)},
        {"at_s": step_s, "type": "restart_nodes"},
        {"at_s": 2 * step_s, "type": "restart_nodes", "build": str(build), "finalize": True},
    ]
    if has_faults:
        events += [
            create_fault(0.25 * step_s, "pause_node", "leader", 3),
            {"at_s": 1.2 * step_s, "type": "partition", "targets": [2], "duration_s": 3},
            {"at_s": 2.3 * step_s, "type": "cut_link", "targets": ["leader", 1], "duration_s": 8},
        ]
    # With three nodes, a crash beside a restart waits for an operator.
    if has_faults and node_count > 3:
        events += [
            create_fault(0.5 * step_s, "kill_node", 0, 2),
            create_fault(1.6 * step_s, "wipe_node", 0, 1),
            create_fault(2.5 * step_s, "kill_node", "leader", 2),
        ]
    return events


def print_report(report: dict[str, Any]) -> None:
    print({name: report[name] for name in ("violation_count", "converged", "checked_operation_count")})
    for name in ("lookups", "waiting_lookups", "writes"):
        print(name, {key: value for key, value in report[name].items() if re.match("achieved|p99_|max|refused", key)})
    print("at_s type nodes lookup_gap_ms write_gap_ms commit_gap_ms rejoin_ms")
    for fault in report["faults"]:
        gaps = (fault[f"{name}_gap_ms"] for name in ("lookup", "write", "commit"))
        print(round(fault["at_s"]), fault["type"], fault["nodes"], *gaps, fault["rejoin_ms"])


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("scenario", choices=["zone", "upgrade", "upgrade-with-faults"])
parser.add_argument("--nodes", type=int, default=6, help="the nodes, in three zones")
parser.add_argument("--size", type=float, default=1, help="the fraction of the graph and of the workers")
parser.add_argument("--traffic", type=float, default=1, help="the fraction of 60,000 lookups/s")
parser.add_argument("--step", type=float, default=40, help="the seconds for one restart of all nodes")
parser.add_argument("--next-build", type=Path, help="keeps the second build here, and reuses it")
options, bench_options = parser.parse_known_args()

workload = json.loads(Path("workloads/fulwood-small.json").read_text())
for family in workload["evidence"][1:] + workload["facts"]:
    family["count"] = round(family["count"] * options.size)
workload["workers"]["processes"] = max(2, round(workload["workers"]["processes"] * options.size))
for traffic in workload["lookups"]:
    traffic["rate_per_s"] *= options.traffic
workload["cluster"] = {"nodes": options.nodes, "replicas": 3, "zones": 3}

with tempfile.TemporaryDirectory() as directory:
    if options.scenario == "zone":
        workload["duration_s"], workload["events"] = 95, list_zone_events()
    else:
        next_build = options.next_build or Path(directory, "next")
        if not next_build.exists():
            build_next_release(next_build)
        workload["duration_s"] = 3 * options.step
        workload["events"] = list_upgrade_events(
            next_build.resolve(), options.step, options.scenario != "upgrade", options.nodes
        )
    workload["events"].append({"at_s": 4, "every_s": 15, "type": "storm", "evidence": "fx_rate", "indexes": [0]})
    workload_file, report_file = Path(directory, "workload.json"), Path(directory, "report.json")
    workload_file.write_text(json.dumps(workload))
    command = ["bin/factd", "bench", "--workload", str(workload_file), "--report", str(report_file), *bench_options]
    exit_status = subprocess.run(command, check=False).returncode
    if report_file.exists():
        print_report(json.loads(report_file.read_text()))
sys.exit(exit_status)
