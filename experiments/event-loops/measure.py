#!/usr/bin/env python3
"""Runs `factd bench`, and prints the nodes' CPU time, wake-ups and writes by thread in each window. Linux only.

Usage: measure.py START_S-END_S[,START_S-END_S...] FACTD_COMMAND BENCH_ARGUMENT...
With ASYNC_PROFILER set to the path of libasyncProfiler.so, it also writes START_S-PID.collapsed files.
"""

import json
import os
import re
import subprocess
import sys
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

REPORT_FILE = Path("report.json")


def list_node_pids(parent_pid: int) -> list[int]:
    lines = subprocess.check_output(["ps", "-ww", "-o", "pid=,args=", "--ppid", str(parent_pid)]).splitlines()
    return [int(line.split()[0]) for line in lines if b" server " in line]


def read_counters(pids: list[int]) -> Counter[tuple[str, str]]:
    counters: Counter[tuple[str, str]] = Counter()
    for task in (task for pid in pids for task in Path(f"/proc/{pid}/task").glob("*")):
        with suppress(OSError):
            kind = re.sub(r"[-#\d]*$", "", (task / "comm").read_text().strip())[:9]
            cpu_nanos, _, switch_count = map(int, (task / "schedstat").read_text().split())
            counters[kind, "cpu"] += cpu_nanos
            counters[kind, "switches"] += switch_count
            counters[kind, "writes"] += int((task / "io").read_text().split()[7])
    return counters


def control_profilers(pids: list[int], command: str, label: str) -> None:
    if library := os.environ.get("ASYNC_PROFILER"):
        calls = [
            subprocess.Popen(
                [
                    "jcmd",
                    str(pid),
                    "JVMTI.agent_load",
                    library,
                    f'"{command},file={Path.cwd()}/{label}-{pid}.collapsed"',
                ],
                stdout=subprocess.DEVNULL,
            )
            for pid in pids
        ]
        for call in calls:
            call.wait()


def measure_window(pids: list[int], window: str, start_time: float) -> None:
    start_s, end_s = window.split("-")
    time.sleep(max(0, start_time + float(start_s) - time.monotonic()))
    control_profilers(pids, "start,event=cpu,interval=2ms,threads,cstack=vm", start_s)
    before = read_counters(pids)
    duration_s = start_time + float(end_s) - time.monotonic()
    time.sleep(duration_s)
    counters = read_counters(pids) - before
    control_profilers(pids, "stop,collapsed,threads", start_s)
    cores = {kind: count / duration_s / 1e9 for (kind, name), count in counters.items() if name == "cpu"}
    duration_ms = 1e3 * duration_s
    rows = [
        f"{kind} {load:.2f}/{counters[kind, 'switches'] / duration_ms:.1f}/{counters[kind, 'writes'] / duration_ms:.1f}"
        for kind, load in sorted(cores.items())
        if load > 0.03
    ]
    print(f"{window} s: {sum(cores.values()):.2f} cores; cores/k switches/k writes:", ", ".join(rows))


def main() -> None:
    command = [sys.argv[2], "bench", "--report", str(REPORT_FILE), *sys.argv[3:]]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as bench:
        assert bench.stdout
        if not any("measurement starts" in line for line in bench.stdout):
            sys.exit("the benchmark ended before its measurement")
        start_time = time.monotonic()
        pids = list_node_pids(bench.pid)
        for window in sys.argv[1].split(","):
            measure_window(pids, window, start_time)
        print(*(line for line in bench.stdout if re.match(r"load|look|writ|storm|viol|cpu", line)), sep="", end="")
    report = json.loads(REPORT_FILE.read_text())
    threads = {name[:9]: round(use["cpu_s"]) for name, use in report["servers"]["threads"].items() if use["cpu_s"] > 2}
    print("server CPU s:", report["servers"]["measurement_cpu_s"], threads)
    print("p99 by second:", *(round(second["lookup_p99_ms"] or 0) for second in report["timeline"]))


if __name__ == "__main__":
    main()
