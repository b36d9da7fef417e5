#!/usr/bin/env python3
"""Prints, for an interval, the servers' threads, their changes of leadership, and their timelines."""

import argparse
import re
from collections import Counter
from collections.abc import Callable
from itertools import pairwise
from pathlib import Path

from machine_samples import Machine, format_usage


def describe_threads(servers: list[Machine], start_s: float, end_s: float, is_queued: bool) -> str:
    cores: dict[str, float] = {}
    for server in servers:
        for name, share in server.compute_thread_cores(start_s, end_s, is_queued).items():
            pool = re.sub(r"^Z.*", "GC", re.sub(r"([-#](\d+|root))*-?$", "", name))
            cores[pool] = cores.get(pool, 0) + share / len(servers)
    largest = sorted(cores, key=cores.__getitem__, reverse=True)[:10]
    return f"{sum(cores.values()):.2f} cores: " + ", ".join(f"{pool} {cores[pool]:.2f}" for pool in largest)


def list_leaderships(servers: list[Machine], start_s: float, end_s: float) -> dict[str, list[tuple[int, float, int]]]:
    """Returns, for each group, the term, start and node id of each leadership that a sample shows."""
    starts: dict[str, dict[int, tuple[int, float, int]]] = {}
    for node_id, server in enumerate(servers):
        for time_s, status in zip(server.status_times, server.statuses, strict=True):
            replicas = {f"shard {shard['shard']}": shard["replica"] for shard in status["shards"]}
            for group, replica in (replicas | {"root": status.get("root", {})}).items():
                if start_s <= time_s < end_s and replica.get("is_leader"):
                    starts.setdefault(group, {}).setdefault(replica["term"], (replica["term"], time_s, node_id))
    return {group: sorted(by_term.values()) for group, by_term in starts.items()}


def print_leadership_changes(servers: list[Machine], start_s: float, end_s: float) -> None:
    states: Counter[str] = Counter()
    for group, leaderships in list_leaderships(servers, start_s, end_s).items():
        for (_, _, old_id), (term, time_s, new_id) in pairwise(leaderships):
            old_leader = servers[old_id]
            if not old_leader.get_status(time_s + 3):
                states["down or silent"] += 1
            elif any(old_leader.is_degraded(time_s + offset_s) for offset_s in (-1, 0, 1)):
                states["degraded"] += 1
            else:
                states["healthy"] += 1
            if group == "root":
                print(f"root term {term} at {time_s - start_s:.1f} s: server {old_id} to {new_id}")
    print("changes of leadership, by the old leader's state:", dict(states))


def describe_root_leader(servers: list[Machine], start_s: float, end_s: float) -> str:
    for node_id, server in enumerate(servers):
        if server.is_root_leader(start_s) and server.is_root_leader(end_s):
            running, queued = (
                sum(share for name, share in cores.items() if name.startswith("node-"))
                for cores in (server.compute_thread_cores(start_s, end_s, is_queued) for is_queued in (False, True))
            )
            usage = format_usage([server], start_s, end_s)
            return f"server {node_id}, node thread {running:.0%} and queued {queued:.0%}; {usage}"
    return "changes"


def compute_stolen_percent(server: Machine, start_s: float, end_s: float) -> int:
    ticks = server.count_ticks(start_s, end_s)
    return round(100 * ticks["stolen"] / ticks.total())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--servers", type=Path, nargs="+", required=True, help="samples, in the order of the node ids")
    parser.add_argument("--start", type=float, required=True, help="a Unix time")
    parser.add_argument("--duration", type=int, required=True, help="in seconds")
    parser.add_argument("--step", type=int, default=5, help="the seconds between rows")
    options = parser.parse_args()
    servers = [Machine(path) for path in options.servers]
    start_s, end_s, step_s = options.start, options.start + options.duration, options.step
    print("mean server:", format_usage(servers, start_s, end_s))
    print("running:", describe_threads(servers, start_s, end_s, is_queued=False))
    print("queued:", describe_threads(servers, start_s, end_s, is_queued=True))
    print_leadership_changes(servers, start_s, end_s)
    offsets = range(0, options.duration, step_s)
    print("\nroot leader")
    for offset in offsets:
        print(f"{offset:4}", describe_root_leader(servers, start_s + offset, start_s + offset + step_s))
    timelines: dict[str, Callable[[Machine, float], int]] = {
        "stolen, %": lambda server, time_s: compute_stolen_percent(server, time_s, time_s + step_s),
        "shards led": lambda server, time_s: len(server.get_leaders(time_s)),
        "backlog, thousands": lambda server, time_s: round(
            sum(leader["stale_count"] for leader in server.get_leaders(time_s).values()) / 1000
        ),
    }
    for title, compute_cell in timelines.items():
        print(f"\n{title}\n   s", *(f"{node_id:3}" for node_id in range(len(servers))))
        for offset in offsets:
            print(f"{offset:4}", *(f"{compute_cell(server, start_s + offset):3}" for server in servers))


if __name__ == "__main__":
    main()
