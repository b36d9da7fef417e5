#!/usr/bin/env python3
"""Prints the phases of each storm by server, the use of the machines until 90% had finished, and the last servers."""

import argparse
import csv
import math
import re
from collections import Counter
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path
from statistics import mean, median

from machine_samples import Machine, format_shares, format_usage

INTERVAL_S = 0.25
# Above this share of the time, the slots or a thread count as saturated.
SATURATED_SHARE = 0.8


@dataclass(frozen=True)
class Storm:
    key: str
    revision: int
    start_s: float
    # The rows of StormNotices.java, by shard and family. The times are relative to start_s.
    notices: dict[tuple[str, str], dict[str, float]]


def list_times(start_s: float, end_s: float) -> list[float]:
    return [start_s + index * INTERVAL_S for index in range(math.ceil((end_s - start_s) / INTERVAL_S) + 1)]


def select_quantiles(values: list[float]) -> list[float]:
    """Returns when half, 90% and all had finished."""
    return [sorted(values)[math.ceil(quantile * len(values)) - 1] for quantile in (0.5, 0.9, 1)]


def format_quantiles(values: list[float]) -> str:
    return "; ".join(f"{value:.1f}" for value in select_quantiles(values)) + f" ({len(values)} servers)"


def has_found_storm(server: Machine, storm: Storm, time_s: float) -> bool:
    leaders = server.get_leaders(time_s).values()
    return bool(leaders) and all(
        leader["scanned_revision"] >= storm.revision and not leader["is_scanning"] for leader in leaders
    )


def compute_shard_thread_shares(server: Machine, start_s: float, end_s: float) -> tuple[float, float]:
    """Returns the busiest shard thread's share of the time on a core and in the run queue."""
    running, queued = (server.compute_thread_cores(start_s, end_s, is_queued) for is_queued in (False, True))
    shares = ((running[name], queued[name]) for name in running if name.startswith("shard-"))
    return max(shares, key=sum, default=(0.0, 0.0))


class Analysis:
    def __init__(self, options: argparse.Namespace) -> None:
        self.servers = [Machine(path) for path in options.servers]
        self.workers = [Machine(path) for path in options.workers]
        self.slot_count: int = options.slot_count
        counters = Machine(options.coordinator).counters
        self.clock_offset_s: float = median(sample["time_s"] - sample["monotonic_s"] for sample in counters)
        self.busy_slots = {
            float(row["start_s"]) + self.clock_offset_s: int(row["busy_slot_count"])
            for row in csv.DictReader(options.slots.read_text().splitlines())
        }

    def compute_slot_share(self, start_s: float, end_s: float) -> float:
        counts = [count for time_s, count in self.busy_slots.items() if start_s <= time_s + INTERVAL_S / 2 < end_s]
        return sum(counts) * INTERVAL_S / (end_s - start_s) / self.slot_count

    def read_storms(self, log: Path, notices: Path) -> list[Storm]:
        rows = list(csv.DictReader(notices.read_text().splitlines()))
        storms = []
        for time_text, family, index in re.findall(r"^(\S+) .* storm on (\w+) \[(\d+)]", log.read_text(), re.MULTILINE):
            origin_s = float(time_text) - self.clock_offset_s
            if storm_rows := [row for row in rows if row["key"] == f"{family}/{index}"]:
                times = {
                    (row["shard"], row["family"]): {name: float(row[name]) - origin_s for name in row if "_s" in name}
                    for row in storm_rows
                }
                storms.append(Storm(storm_rows[0]["key"], int(storm_rows[0]["revision"]), float(time_text), times))
        return storms

    def find_notice_times(self, storm: Storm, family: str) -> dict[int, float]:
        """Returns each server's last notice. A shard belongs to the server that led it last before that notice."""
        times: dict[int, float] = {}
        for (shard, row_family), row in storm.notices.items():
            if shard != "all" and row_family == family:
                owner = next(
                    index
                    for time_s in reversed(list_times(storm.start_s - 10, storm.start_s + row["last_s"] - INTERVAL_S))
                    for index, server in enumerate(self.servers)
                    if int(shard) in server.get_leaders(time_s)
                )
                times[owner] = max(times.get(owner, 0), row["last_s"])
        return times

    def classify_wait(self, server: Machine, storm: Storm, start_s: float, end_s: float) -> str:
        """Returns the first state that applies. The last one is the remainder, and not measured by itself."""
        shards = server.get_leaders(end_s)
        if not shards:
            return "leads no shard"
        if all(storm.notices[str(shard), "all"]["last_s"] < end_s - storm.start_s for shard in shards):
            return "finished"
        if not has_found_storm(server, storm, end_s):
            return "the write or the search"
        if self.compute_slot_share(start_s, end_s) > SATURATED_SHARE:
            return "slots"
        is_saturated = sum(compute_shard_thread_shares(server, start_s, end_s)) > SATURATED_SHARE
        return "a shard thread" if is_saturated else "other servers or workers"

    def count_idle_ticks(self, storm: Storm, end_s: float) -> Counter[str]:
        ticks: Counter[str] = Counter()
        for server in self.servers:
            for first, last in pairwise(sample["time_s"] for sample in server.list_counters(storm.start_s, end_s)):
                ticks[self.classify_wait(server, storm, first, last)] += server.count_ticks(first, last)["idle"]
        return Counter(dict(ticks.most_common()))

    def describe_server(self, index: int, storm: Storm, seconds: float) -> str:
        server, end_s = self.servers[index], storm.start_s + seconds
        times = list_times(storm.start_s, end_s)
        leaders = [server.get_leaders(time_s) for time_s in times]
        running, queued = compute_shard_thread_shares(server, storm.start_s, end_s)
        return (
            f"server {index}, {seconds:.1f} s: {format_shares(server.count_ticks(storm.start_s, end_s))};"
            f" shards {len(leaders[0])}, at most {max(map(len, leaders))};"
            f" backlog before {sum(leader['stale_count'] for leader in leaders[0].values()):,};"
            f" busiest shard thread {running:.0%} and queued {queued:.0%};"
            f" scanning {mean(any(each['is_scanning'] for each in led.values()) for led in leaders):.0%};"
            f" degraded {mean(map(server.is_degraded, times)):.0%}"
        )

    def print_storm(self, storm: Storm) -> None:
        total = storm.notices["all", "all"]
        end_s = storm.start_s + total["last_s"]
        print(f"\n{storm.key}: facts announced (first; half; 90%; last)", "; ".join(f"{s:.1f}" for s in total.values()))
        times = list_times(storm.start_s, end_s)
        found = (next((t for t in times if has_found_storm(server, storm, t)), None) for server in self.servers)
        print("  found:", format_quantiles([time_s - storm.start_s for time_s in found if time_s]))
        for family in (family for shard, family in storm.notices if shard == "all"):
            print(f"  announced, {family}:", format_quantiles(list(self.find_notice_times(storm, family).values())))
        finished = self.find_notice_times(storm, "all")
        ninety_s = storm.start_s + select_quantiles(list(finished.values()))[1]
        print("  servers until 90%:", format_usage(self.servers, storm.start_s, ninety_s))
        print("  their idle time:", format_shares(self.count_idle_ticks(storm, ninety_s)))
        print("  workers until 90%:", format_usage(self.workers, storm.start_s, ninety_s))
        print(f"  busy slots until 90%: {self.compute_slot_share(storm.start_s, ninety_s):.0%}")
        ticks = [server.count_ticks(storm.start_s, end_s) for server in self.servers]
        stolen = sorted(((each["stolen"] / each.total(), index) for index, each in enumerate(ticks)), reverse=True)
        print("  most stolen:", ", ".join(f"server {index} {share:.0%}" for share, index in stolen[:4]))
        order = sorted(finished, key=finished.__getitem__)
        for index in (order[0], order[len(order) // 2], *order[-4:]):
            print("   ", self.describe_server(index, storm, finished[index]))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--servers", type=Path, nargs="+", required=True, help="samples, in the order of the node ids")
    parser.add_argument("--workers", type=Path, nargs="+", required=True, help="samples of the workers' machines")
    parser.add_argument("--coordinator", type=Path, required=True, help="samples of the coordinator's machine")
    parser.add_argument("--log", type=Path, required=True, help="output of factd bench, each line after its Unix time")
    parser.add_argument("--notices", type=Path, required=True, help="output of StormNotices.java")
    parser.add_argument("--slots", type=Path, required=True, help="output of SlotUsage.java")
    parser.add_argument("--slot-count", type=int, required=True, help="the slots of all workers")
    options = parser.parse_args()
    analysis = Analysis(options)
    for storm in analysis.read_storms(options.log, options.notices):
        analysis.print_storm(storm)


if __name__ == "__main__":
    main()
