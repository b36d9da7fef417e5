#!/usr/bin/env python3
"""Runs `factd bench`, and prints the CPU time, wake-ups and writes by role and thread in each window. Linux only.

Usage: measure.py START_S-END_S[,START_S-END_S...] FACTD_COMMAND BENCH_ARGUMENT...
With ASYNC_PROFILER set to the path of libasyncProfiler.so, it also writes START_S-ROLE-PID.collapsed files.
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


def find_roles(parent_pid: int) -> dict[int, str]:
    roles = {}
    for line in subprocess.check_output(["ps", "-ww", "-o", "pid=,args=", "--ppid", str(parent_pid)]).splitlines():
        if match := re.search(rb"(?i)[ =](server|worker|subscriber|load)\w*( |$)", line):
            roles[int(line.split()[0])] = match[1].decode().lower()
    return roles


def read_counters(roles: dict[int, str]) -> Counter[tuple[str, str, str]]:
    counters: Counter[tuple[str, str, str]] = Counter()
    for role, task in ((role, task) for pid, role in roles.items() for task in Path(f"/proc/{pid}/task").glob("*")):
        with suppress(OSError):
            kind = re.sub(r"[-#\d]*$", "", (task / "comm").read_text().strip())[:10]
            cpu_nanos, wait_nanos, switch_count = map(int, (task / "schedstat").read_text().split())
            counters[role, kind, "cpu"] += cpu_nanos
            counters[role, kind, "wait"] += wait_nanos
            counters[role, kind, "switches"] += switch_count
            counters[role, kind, "writes"] += int((task / "io").read_text().split()[7])
    return counters


def control_profilers(roles: dict[int, str], command: str, label: str) -> None:
    if library := os.environ.get("ASYNC_PROFILER"):
        calls = [
            subprocess.Popen(
                [
                    "jcmd",
                    str(pid),
                    "JVMTI.agent_load",
                    library,
                    f'"{command},file={Path.cwd()}/{label}-{role}-{pid}.collapsed"',
                ],
                stdout=subprocess.DEVNULL,
            )
            for pid, role in roles.items()
        ]
        for call in calls:
            call.wait()


def measure_window(roles: dict[int, str], window: str, start_time: float) -> None:
    start_s, end_s = window.split("-")
    time.sleep(max(0, start_time + float(start_s) - time.monotonic()))
    control_profilers(roles, "start,event=cpu,interval=5ms,threads,simple", start_s)
    before_time = time.monotonic()
    before = read_counters(roles)
    time.sleep(max(0, start_time + float(end_s) - time.monotonic()))
    duration_ms = 1e3 * (time.monotonic() - before_time)
    rates = {key: count / duration_ms for key, count in (read_counters(roles) - before).items()}
    control_profilers(roles, "stop,collapsed,threads,simple", start_s)
    print(f"{window} s, in cores/cores in run queues/k switches/k writes:")
    for role in sorted(set(roles.values())):
        cores = {key[1]: rate / 1e6 for key, rate in rates.items() if key[0] == role and key[2] == "cpu"}
        rows = [
            f"{kind} {load:.2f}/{rates.get((role, kind, 'wait'), 0) / 1e6:.1f}/"
            f"{rates.get((role, kind, 'switches'), 0):.1f}/{rates.get((role, kind, 'writes'), 0):.1f}"
            for kind, load in sorted(cores.items())
            if load > max(0.02, sum(cores.values()) / 50)
        ]
        print(f" {role} {sum(cores.values()):.2f}:", ", ".join(rows))


def main() -> None:
    command = [sys.argv[2], "bench", "--report", str(REPORT_FILE), *sys.argv[3:]]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as bench:
        assert bench.stdout
        if not any("measurement starts" in line for line in bench.stdout):
            sys.exit("the benchmark ended before its measurement")
        start_time = time.monotonic()
        roles = find_roles(bench.pid)
        for window in sys.argv[1].split(","):
            measure_window(roles, window, start_time)
        lines = list(bench.stdout)
    print(*[line for line in lines if "refused:" in line][:2], sep="", end="")
    print(*(line for line in lines if re.match(r"load|look|writ|storm|kill|comm|viol|cpu", line)), sep="", end="")
    report = json.loads(REPORT_FILE.read_text())
    threads = {name[:9]: round(use["cpu_s"]) for name, use in report["servers"]["threads"].items() if use["cpu_s"] > 2}
    print("server CPU s:", report["servers"]["measurement_cpu_s"], threads)
    print("p99 by second:", *(round(second["lookup_p99_ms"] or 0) for second in report["timeline"]))


if __name__ == "__main__":
    main()
