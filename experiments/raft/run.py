#!/usr/bin/env python3
"""Measures the raft module alone, in three processes on loopback. Linux only.

Usage, from the repository root, with JAVA_HOME set:
  mvn -q -pl raft -am package -DskipTests dependency:build-classpath -Dmdep.outputFile=target/classpath
  experiments/raft/run.py GROUPS ENTRY_BYTES ENTRIES_IN_FLIGHT [SIGKILL|SIGSTOP]
"""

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


def read_cpu_seconds(process):
    with open(f"/proc/{process.pid}/stat") as stat:
        fields = stat.read().split()
    return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")


def count_wake_ups(process):
    total = 0
    for path in glob.glob(f"/proc/{process.pid}/task/*/status"):
        # A thread may end between the listing and the read.
        with contextlib.suppress(OSError), open(path) as status:
            total += sum(int(line.split()[1]) for line in status if line.startswith("voluntary"))
    return total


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
    start_cpu_seconds = sum(map(read_cpu_seconds, processes))
    start_wake_up_count = sum(map(count_wake_ups, processes))
    time.sleep(WINDOW_SECONDS)
    rows = collect_reports(processes, reports)
    cores = (sum(map(read_cpu_seconds, processes)) - start_cpu_seconds) / WINDOW_SECONDS / 3
    rate = sum(row[0] for row in rows) / WINDOW_SECONDS
    wake_ups_per_second = (sum(map(count_wake_ups, processes)) - start_wake_up_count) / WINDOW_SECONDS
    worst_ms = [max(row[column] for row in rows) / 1e6 for column in (1, 2, 4, 5)]
    print(
        f"{rate:.0f} entries/s, {rate * entry_bytes / 1e6:.0f} MB/s, {cores:.2f} cores per node,",
        f"{wake_ups_per_second / rate:.1f} wake-ups per entry,",
        "p50/p99 ms to apply: leader {:.2f}/{:.2f}, follower {:.2f}/{:.2f}".format(*worst_ms),
    )


def measure_failover(process, elections, signal_name):
    leaders = {group: node_id for node_id, group, _ in elections}
    print(f"{len(elections)} elections in {len(leaders)} groups; node 0 leads", list(leaders.values()).count(0))
    start_nanos = time.monotonic_ns()
    process.send_signal(signal.Signals[signal_name])
    time.sleep(4)
    print(
        "failover ms:",
        [(group, (nanos - start_nanos) // 10**6) for _, group, nanos in elections if nanos > start_nanos],
    )


def main():
    with open("raft/target/classpath") as file:
        class_path = "raft/target/classes:raft/target/test-classes:" + file.read()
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
                        "dev.factd.raft.BenchmarkNode",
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
