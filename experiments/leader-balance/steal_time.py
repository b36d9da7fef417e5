#!/usr/bin/env python3
"""Runs a benchmark in which each node has one core, and some lose a share of it, as to a host.

Usage: steal_time.py NODE=SHARE[,NODE=SHARE...] bin/factd bench --workload FILE ...

After the load, node n is pinned to the nth core of this process, and the clients to the remaining ones. A real-time
process then takes SHARE of each listed node's core, in periods of about 6 ms. That needs CAP_SYS_NICE.
"""

import contextlib
import multiprocessing
import os
import random
import subprocess
import sys
import time
from pathlib import Path

_MEAN_PERIOD_S = 0.006


def _steal_time(core: int, share: float) -> None:
    os.sched_setaffinity(0, {core})
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    while True:
        period_s = random.uniform(0.5, 1.5) * _MEAN_PERIOD_S
        end_s = time.monotonic() + share * period_s
        while time.monotonic() < end_s:
            pass
        time.sleep((1 - share) * period_s)


def _list_descendants(pid: int) -> list[int]:
    children = [
        int(child) for path in Path(f"/proc/{pid}/task").glob("*/children") for child in path.read_text().split()
    ]
    return [pid, *(descendant for child in children for descendant in _list_descendants(child))]


def _pin_processes(bench_pid: int, cores: list[int]) -> None:
    node_ids = {}
    pids = _list_descendants(bench_pid)
    for pid in pids:
        arguments = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
        if "--node-id" in arguments:
            node_ids[pid] = int(arguments[arguments.index("--node-id") + 1])
    for pid in pids:
        affinity = [cores[node_ids[pid]]] if pid in node_ids else cores[len(node_ids) :]
        for thread_id in os.listdir(f"/proc/{pid}/task"):
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread_id), affinity)


def main() -> int:
    shares = {int(node): float(share) for node, share in (pair.split("=") for pair in sys.argv[1].split(",") if pair)}
    cores = sorted(os.sched_getaffinity(0))
    # The optimizing compiler would take most of a single core for the whole run.
    java_options = "-XX:ActiveProcessorCount=1 -XX:TieredStopAtLevel=1 -Xmx1500m " + os.environ.get(
        "FACTD_JAVA_OPTIONS", ""
    )
    environment = {**os.environ, "FACTD_JAVA_OPTIONS": java_options}
    with subprocess.Popen(
        sys.argv[2:], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, env=environment
    ) as bench:
        assert bench.stdout
        for line in bench.stdout:
            print(line, end="", flush=True)
            if "loaded in" in line:
                _pin_processes(bench.pid, cores)
            elif "measurement starts" in line:
                for node, share in shares.items():
                    multiprocessing.Process(target=_steal_time, args=(cores[node], share), daemon=True).start()
    return bench.returncode


if __name__ == "__main__":
    sys.exit(main())
