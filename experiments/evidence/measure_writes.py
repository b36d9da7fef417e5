#!/usr/bin/env python3
"""Measures evidence writes on a local cluster without facts. See journal/evidence-path.md.

Usage: measure_writes.py FACTD NODE_COUNT SHARD_COUNT PHASE...

A phase is bulk=RECORDS, expiring=RECORDS, single=WRITES, fenced=WRITES, staged=ROWS, offer=WRITES_PER_SECOND,
wait=SECONDS, idle=SECONDS, memory or restart. For each node, it prints the CPU microseconds of each group of threads
for one record. FACTD_BASE_PORT selects the ports.
"""

import collections
import os
import pathlib
import re
import subprocess
import sys
import tempfile
import time
import urllib.request

ROOT = pathlib.Path(__file__).resolve().parents[2]
BASE_PORT = int(os.environ.get("FACTD_BASE_PORT", "7400"))
# Release 0.5.0 has no --auto-init.
SERVER_USAGE = subprocess.check_output([sys.argv[1], "server", "--help"], text=True)


def read_thread_nanos(process_id: int) -> collections.Counter[str]:
    nanos: collections.Counter[str] = collections.Counter()
    for task in pathlib.Path(f"/proc/{process_id}/task").iterdir():
        try:
            group = re.sub(r"[-# ]*\d.*", "", (task / "comm").read_text().strip())
            nanos[group] += int((task / "schedstat").read_text().split()[0])
        except OSError:
            continue  # The thread has ended.
    return nanos


def fetch_text(node_index: int, path: str) -> str:
    with urllib.request.urlopen(f"http://127.0.0.1:{BASE_PORT + 200 + node_index}{path}") as reply:
        return str(reply.read().decode())


def wait_until_ready(node_index: int) -> None:
    for _ in range(2400):
        try:
            fetch_text(node_index, "/readyz")
            return
        except OSError:
            time.sleep(0.05)
    sys.exit(f"node {node_index} is not ready")


def read_resident_bytes(process_id: int) -> int:
    return int(pathlib.Path(f"/proc/{process_id}/statm").read_text().split()[1]) * 4096


def start_node(index: int, directory: str) -> subprocess.Popen[bytes]:
    factd, node_count, shard_count = sys.argv[1:4]
    members = ",".join(
        f"{node}=127.0.0.1:{BASE_PORT + node}:{BASE_PORT + 100 + node}" for node in range(int(node_count))
    )
    with open(f"{directory}/{index}.log", "a") as log:
        return subprocess.Popen(
            [factd, "server", f"--node-id={index}", f"--data-directory={directory}/{index}"]
            + [f"--nodes={members}", f"--shards={shard_count}"]
            + [f"--http-port={BASE_PORT + 200 + index}"]
            + (["--auto-init"] if "--auto-init" in SERVER_USAGE else []),
            stdout=log,
            stderr=log,
        )


def run_load(phase: str, load: subprocess.Popen[str], nodes: list[subprocess.Popen[bytes]]) -> None:
    assert load.stdin and load.stdout
    before = [read_thread_nanos(node.pid) for node in nodes]
    print(phase.replace("=", " "), file=load.stdin, flush=True)
    if phase.startswith("offer"):
        print(f"{phase}: {load.stdout.readline().strip()}", flush=True)
        return
    seconds, failure_count = load.stdout.readline().split()
    count = int(phase.split("=")[1])
    if phase.startswith("staged"):
        print(f"{phase}: slowest lookup {1000 * float(seconds):.0f} ms")
        return
    print(f"{phase}: {count / float(seconds):,.0f}/s, {failure_count} failed")
    for node, earlier in zip(nodes, before, strict=True):
        nanos = read_thread_nanos(node.pid) - earlier
        groups = ", ".join(f"{name} {n / count / 1000:.2f}" for name, n in nanos.most_common(6))
        print(f"  {nanos.total() / count / 1000:.2f} us: {groups}", flush=True)


def measure_idle_node(process_id: int, seconds: float) -> None:
    before = read_thread_nanos(process_id)
    time.sleep(seconds)
    nanos = read_thread_nanos(process_id) - before
    groups = ", ".join(f"{name} {n / seconds / 1e9:.3f}" for name, n in nanos.most_common(4))
    thread_count = len(os.listdir(f"/proc/{process_id}/task"))
    print(f"idle: {thread_count} threads, {nanos.total() / seconds / 1e9:.3f} cores: {groups}", flush=True)


def main() -> None:
    with tempfile.TemporaryDirectory() as directory:
        nodes = [start_node(index, directory) for index in range(int(sys.argv[2]))]
        try:
            for index in range(len(nodes)):
                wait_until_ready(index)
            print("process ids:", *(node.pid for node in nodes), flush=True)
            java = f"{os.environ['JAVA_HOME']}/bin/java"
            options = f"@{ROOT}/launcher/src/main/resources/dev/factd/launcher/common.options"
            class_path = os.environ.get("LOAD_CLASSPATH", f"{ROOT}/cli/target/lib/*")
            source = f"{ROOT}/experiments/evidence/WriteLoad.java"
            load = subprocess.Popen(
                [java, options, "-Xmx1g", "-XX:+UseParallelGC", "-cp", class_path, source, f"127.0.0.1:{BASE_PORT}"],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                text=True,
            )
            for phase in sys.argv[4:]:
                if phase == "memory":
                    print(f"resident: {read_resident_bytes(nodes[-1].pid) >> 20} MiB")
                elif phase.startswith("wait="):
                    time.sleep(float(phase.removeprefix("wait=")))
                elif phase.startswith("idle="):
                    measure_idle_node(nodes[-1].pid, float(phase.removeprefix("idle=")))
                elif phase == "restart":
                    nodes[-1].kill()
                    nodes[-1].wait()
                    start = time.monotonic()
                    nodes[-1] = start_node(len(nodes) - 1, directory)
                    wait_until_ready(len(nodes) - 1)
                    print(f"restart: {time.monotonic() - start:.1f} s", flush=True)
                else:
                    run_load(phase, load, nodes)
            load.communicate()
        finally:
            for node in nodes:
                node.kill()
                node.wait()
            for log in pathlib.Path(directory).glob("*.log"):
                lines = log.read_text().splitlines()
                print(*[line for line in lines if re.search("ERROR|rror:|^factd", line)][:5], end="")


main()
