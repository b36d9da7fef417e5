#!/usr/bin/env python3
"""Adds to a benchmark's output for how long each new shard leader scans for stale facts.

Usage: bin/factd bench --workload FILE 2>&1 | watch_scans.py, with the Python SDK installed.
"""

import re
import sys
import threading
import time

import grpc  # type: ignore[import-untyped]
from factd.v1 import cluster_pb2  # type: ignore[import-not-found]

POLL_INTERVAL_S = 0.05
RETRY_OPTIONS = [("grpc.initial_reconnect_backoff_ms", 200), ("grpc.max_reconnect_backoff_ms", 200)]


def watch_node(endpoint: str) -> None:
    get_status = grpc.insecure_channel(endpoint, RETRY_OPTIONS).unary_unary(
        "/factd.v1.Factd/GetNodeStatus", response_deserializer=cluster_pb2.NodeStatus.FromString
    )
    # By shard and term. The time is None once the scan has been printed.
    start_times: dict[tuple[int, int], float | None] = {}
    while True:
        time.sleep(POLL_INTERVAL_S)
        try:
            status = get_status(b"", timeout=5)
        except grpc.RpcError:
            continue
        for shard in status.shards:
            if not shard.HasField("leader"):
                continue
            key = (shard.shard, shard.replica.term)
            start_time = start_times.setdefault(key, time.time())
            if start_time is not None and not shard.leader.is_scanning:
                start_times[key] = None
                print(
                    f"{time.strftime('%T', time.localtime(start_time))} {endpoint}, shard {key[0]}, term {key[1]}:"
                    f" scanned for {time.time() - start_time:.2f} s, {shard.leader.stale_count} stale",
                    flush=True,
                )


if __name__ == "__main__":
    for line in sys.stdin:
        print(time.strftime("%T"), line, end="", flush=True)
        if node := re.search(r"node \d+: pid \d+, ([^,]+),", line):
            threading.Thread(target=watch_node, args=(node[1],), daemon=True).start()
