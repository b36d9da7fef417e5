#!/usr/bin/env python3
"""Runs `factd bench`, and prints the CPU time of each kind of thread in a window of the measurement. Linux only.

Usage: measure_cpu.py START_S END_S FACTD_COMMAND BENCH_ARGUMENT...
With ASYNC_PROFILER set to the path of libasyncProfiler.so, it also writes ROLE-PID.collapsed to the working directory.
"""

import os
import re
import subprocess
import sys
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

ThreadKind = tuple[str, str]


def find_roles(parent_pid: int) -> dict[int, str]:
    roles = {}
    for line in subprocess.check_output(["ps", "-ww", "-o", "pid=,args=", "--ppid", str(parent_pid)]).splitlines():
        if match := re.search(rb"(?i)[ =](server|worker|subscriber|load\w*)( |$)", line):
            roles[int(line.split()[0])] = match[1].decode().lower()
    return roles


def read_counters(roles: dict[int, str]) -> tuple[Counter[ThreadKind], Counter[ThreadKind]]:
    """Return the CPU nanoseconds and the context switches."""
    cpu_nanos: Counter[ThreadKind] = Counter()
    switch_counts: Counter[ThreadKind] = Counter()
    for pid, role in roles.items():
        for task in Path(f"/proc/{pid}/task").glob("*"):
            with suppress(OSError):
                kind = (role, re.sub(r"[-#\d]*$", "", (task / "comm").read_text().strip()))
                nanos, _, switch_count = map(int, (task / "schedstat").read_text().split())
                cpu_nanos[kind] += nanos
                switch_counts[kind] += switch_count
    return cpu_nanos, switch_counts


def control_profilers(roles: dict[int, str], command: str) -> None:
    if library := os.environ.get("ASYNC_PROFILER"):
        for pid, role in roles.items():
            options = f'"{command},file={Path.cwd()}/{role}-{pid}.collapsed"'
            subprocess.run(["jcmd", str(pid), "JVMTI.agent_load", library, options], check=True, capture_output=True)


def main() -> None:
    start_s, end_s = map(float, sys.argv[1:3])
    command = [sys.argv[3], "bench", *sys.argv[4:]]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as bench:
        assert bench.stdout
        if not any("measurement starts" in line for line in bench.stdout):
            sys.exit("the benchmark ended before its measurement")
        start_time = time.monotonic()
        roles = find_roles(bench.pid)
        time.sleep(start_s)
        control_profilers(roles, "start,event=cpu,interval=2ms,threads,cstack=vm")
        cpu_before, switches_before = read_counters(roles)
        window_s = start_time + end_s - time.monotonic()
        time.sleep(window_s)
        cpu_after, switches_after = read_counters(roles)
        control_profilers(roles, "stop,collapsed,threads")
        print(*(line for line in bench.stdout if not re.match(r" *[\d.]+ s ", line)), sep="")
    totals: Counter[str] = Counter()
    for kind, nanos in sorted((cpu_after - cpu_before).items()):
        totals[kind[0]] += 0 if "Compiler" in kind[1] else nanos
        if nanos / window_s > 1e7:
            switch_rate = (switches_after[kind] - switches_before[kind]) / window_s
            print(f"{kind[0]:16}{kind[1]:18}{nanos / window_s / 1e9:6.2f} cores {switch_rate:9.0f} switches/s")
    print("cores without the JIT:", {role: round(nanos / window_s / 1e9, 2) for role, nanos in totals.items()})


if __name__ == "__main__":
    main()
