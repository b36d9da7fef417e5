#!/usr/bin/env python3
"""Measures the raft module alone, in three processes on loopback. Linux only.

Usage, from the repository root, with JAVA_HOME set:
  mvn -q -pl experiments -am package -DskipTests dependency:build-classpath -Dmdep.outputFile=target/classpath
  experiments/raft/run.py GROUPS ENTRY_BYTES ENTRIES_IN_FLIGHT|RATE/s [SIGKILL|SIGSTOP]
"""

import collections
import contextlib
import glob
import os
import queue
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time

WARM_UP_SECONDS = 10
WINDOW_SECONDS = 3
WINDOW_COUNT = 3


def find_free_address():
    with socket.create_server(("127.0.0.1", 0)) as server:
        return f"127.0.0.1:{server.getsockname()[1]}"


def read_scheduler_counters(processes):
    """Returns the CPU nanoseconds and the context switches, each by thread name."""
    cpu_nanos, switch_counts = collections.Counter(), collections.Counter()
    for process in processes:
        for task in glob.glob(f"/proc/{process.pid}/task/*"):
            # A thread may end between the listing and the read.
            with contextlib.suppress(OSError), open(f"{task}/comm") as comm, open(f"{task}/schedstat") as schedstat:
                name = comm.read().rstrip("0123456789-#\n")
                run_nanos, _, switch_count = map(int, schedstat.read().split())
                # JIT compilation is a cost of the warm-up, not of an entry.
                if "Compiler" not in name:
                    cpu_nanos[name] += run_nanos
                    switch_counts[name] += switch_count
    return cpu_nanos, switch_counts


def read_output(node_id, process, reports, elections):
    for line in process.stdout:
        kind, *values = line.split()
        if kind == "report":
            reports.put([int(value) for value in values])
        elif kind == "leader":
            elections.append((node_id, int(values[0]), int(values[1])))
        elif kind == "refused":
            elections.append((node_id, "connection refused", int(values[0])))


def collect_reports(processes, reports):
    for process in processes:
        process.stdin.write("\n")
        process.stdin.flush()
    return [reports.get(timeout=30) for _ in processes]


def measure_window(processes, reports, entry_bytes):
    start_cpu_nanos, start_switch_counts = read_scheduler_counters(processes)
    time.sleep(WINDOW_SECONDS)
    rows = collect_reports(processes, reports)
    cpu_nanos, switch_counts = read_scheduler_counters(processes)
    cpu_nanos -= start_cpu_nanos
    cpu_seconds = cpu_nanos.total() / 1e9
    switch_counts -= start_switch_counts
    cores = cpu_seconds / WINDOW_SECONDS / 3
    entry_count = max(1, sum(row[0] for row in rows))
    rate = entry_count / WINDOW_SECONDS
    worst_ms = [max(row[column] for row in rows) / 1e6 for column in (1, 2, 4, 5)]
    print(
        f"{rate:.0f} entries/s, {rate * entry_bytes / 1e6:.0f} MB/s, {cores:.2f} cores per node,",
        f"{cpu_seconds * 1e6 / entry_count:.0f} us and {switch_counts.total() / entry_count:.1f} switches per entry",
        {
            name: (round(nanos / 1e3 / entry_count), round(switch_counts[name] / entry_count, 1))
            for name, nanos in cpu_nanos.most_common(6)
        },
        "p50/p99 ms to apply: leader {:.2f}/{:.2f}, follower {:.2f}/{:.2f}".format(*worst_ms),
    )


def measure_failover(process, elections, signal_name):
    leaders = {group: node_id for node_id, group, _ in elections}
    print(f"{len(elections)} elections in {len(leaders)} groups; node 0 leads", list(leaders.values()).count(0))
    start_nanos = time.monotonic_ns()
    process.send_signal(signal.Signals[signal_name])
    time.sleep(4)
    events = [(group, (nanos - start_nanos) // 10**6) for _, group, nanos in elections if nanos > start_nanos]
    print(f"failover ms, the last of {len(events)} events:", sorted(events, key=lambda event: event[1])[-6:])


def main():
    with open("experiments/target/classpath") as file:
        class_path = "experiments/target/classes:" + file.read()
    addresses = [find_free_address() for _ in range(3)]
    reports, elections, processes = queue.Queue(), [], []
    with tempfile.TemporaryDirectory() as directory:
        try:
            for node_id in range(3):
                process = subprocess.Popen(
                    [
                        os.environ["JAVA_HOME"] + "/bin/java",
                        "-Xms2g",
                        "-Xmx2g",
                        "-XX:+UseTransparentHugePages",
                        "--enable-native-access=ALL-UNNAMED",
                        "--sun-misc-unsafe-memory-access=allow",
                        "-Dslf4j.internal.verbosity=ERROR",
                        "-cp",
                        class_path,
                        "dev.factd.server.runtime.BenchmarkNode",
                        str(node_id),
                        f"{directory}/{node_id}",
                        *sys.argv[1:4],
                        *addresses,
                    ],
                    stdin=subprocess.PIPE,
                    stdout=subprocess.PIPE,
                    text=True,
                )
                processes.append(process)
                threading.Thread(target=read_output, args=(node_id, process, reports, elections), daemon=True).start()
            time.sleep(WARM_UP_SECONDS)
            collect_reports(processes, reports)
            if len(sys.argv) > 4:
                measure_failover(processes[0], elections, sys.argv[4])
                return
            for _ in range(WINDOW_COUNT):
                measure_window(processes, reports, int(sys.argv[2]))
            preferred_count = sum(node_id == group % 3 for node_id, group, _ in elections)
            print(
                f"{len(elections)} elections, {preferred_count} won by the preferred node;",
                len(os.listdir(f"/proc/{processes[0].pid}/task")),
                "threads",
            )
        finally:
            for process in processes:
                process.kill()
                process.wait()


main()
