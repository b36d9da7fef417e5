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
    family["count"] //= 5
workload["duration_s"] = 30
workload["cluster"]["nodes"] = 5
workload["events"] = [
    {"at_s": 1, "type": "storm", "evidence": "fx_rate", "indexes": [0]},
    {"at_s": 7, "type": "storm", "evidence": "fx_rate", "indexes": [1]},
    {"at_s": 12, "type": "pause_node", "target": 4, "duration_s": 2},
    {"at_s": 17, "type": "slow_node", "target": 3, "duration_s": 5, "sync_delay_ms": 20},
    {"at_s": 18, "type": "storm", "evidence": "fx_rate", "indexes": [2]},
    {"at_s": 25, "type": "kill_node", "target": 2, "duration_s": 2},
]
with tempfile.TemporaryDirectory() as directory:
    workload_file, report_file = Path(directory, "workload.json"), Path(directory, "report.json")
    workload_file.write_text(json.dumps(workload))
    subprocess.run(["bin/factd", "bench", "--workload", workload_file, "--report", report_file], check=True)
    report = json.loads(report_file.read_text())

print({name: value for name, value in report["writes"].items() if name.startswith("notice")})
for storm in report["storms"]:
    print("storm", storm["recovery_ms"], "stale hit p99", storm["waiting_lookups"]["stale_hit_p99_ms"])
for fault in report["faults"]:
    print(fault["type"], {name: value for name, value in fault.items() if "gap" in name}, end=" ")
    print("stale hit p99", fault["waiting_lookups"]["stale_hit_p99_ms"])
