#!/usr/bin/env python3
"""Prints the commit latency and the gaps of this checkout under a slow disk, a pause and a kill.

Run it from the repository root, with and without changes.patch.
"""

import json
import subprocess
import tempfile
from pathlib import Path

workload = json.loads(Path("workloads/fulwood-small.json").read_text())
for family in workload["evidence"][1:] + workload["facts"]:
    family["count"] //= 100
for traffic in workload["lookups"]:
    traffic["rate_per_s"] //= 200
workload["writes"][0]["rate_per_s"] = 20
for family in workload["facts"]:
    family["compute_ms"] = {"median": 0.1, "p99": 0.2}
workload["workers"]["processes"] = 1
workload["duration_s"] = 24
workload["events"] = [
    {"at_s": 12, "type": "pause_node", "target": 0, "duration_s": 1},
    {"at_s": 15, "type": "slow_node", "target": 1, "duration_s": 4, "sync_delay_ms": 40},
    {"at_s": 22, "type": "kill_node", "target": 2, "duration_s": 1},
]
with tempfile.TemporaryDirectory() as directory:
    workload_file, report_file = Path(directory, "workload.json"), Path(directory, "report.json")
    workload_file.write_text(json.dumps(workload))
    subprocess.run(["bin/factd", "bench", "--workload", workload_file, "--report", report_file], check=True)
    report = json.loads(report_file.read_text())

print({name: value for name, value in report["writes"].items() if name.startswith("notice")})
for fault in report["faults"]:
    print(fault["type"], {name: value for name, value in fault.items() if "gap" in name})
