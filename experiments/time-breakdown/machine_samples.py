"""Reads the output of sample_machine.py. All times are Unix seconds."""

import json
import lzma
from bisect import bisect_left, bisect_right
from collections import Counter
from collections.abc import Iterable
from pathlib import Path
from typing import Any

Sample = dict[str, Any]
CPU_GROUPS = {
    "user": ("user", "nice"),
    "kernel": ("system", "irq", "softirq"),
    "disk": ("iowait",),
    "stolen": ("steal",),
    "idle": ("idle",),
}
# A status that is older than this belongs to a node that is down or does not answer.
MAX_STATUS_AGE_S = 3.0


class Machine:
    def __init__(self, path: Path) -> None:
        """Reads a file that xz has compressed."""
        with lzma.open(path, "rt") as lines:
            samples = [json.loads(line) for line in lines if line.endswith("\n")]
        self.counters = [sample for sample in samples if "cpu_ticks" in sample]
        self.counter_times = [sample["time_s"] for sample in self.counters]
        answers = [sample for sample in samples if sample.get("status")]
        self.statuses = [sample["status"] for sample in answers]
        self.status_times = [sample["time_s"] + sample["duration_s"] for sample in answers]

    def list_counters(self, start_s: float, end_s: float) -> list[Sample]:
        """Returns the samples that enclose the interval."""
        first_index = max(0, bisect_right(self.counter_times, start_s) - 1)
        return self.counters[first_index : bisect_left(self.counter_times, end_s) + 1]

    def count_ticks(self, start_s: float, end_s: float) -> Counter[str]:
        first, *_, last = self.list_counters(start_s, end_s)
        return Counter(
            {
                group: sum(last["cpu_ticks"][state] - first["cpu_ticks"][state] for state in states)
                for group, states in CPU_GROUPS.items()
            }
        )

    def compute_rate(self, counter: str, start_s: float, end_s: float) -> float:
        first, *_, last = self.list_counters(start_s, end_s)
        return float((last[counter] - first[counter]) / (last["time_s"] - first["time_s"]))

    def compute_thread_cores(self, start_s: float, end_s: float, is_queued: bool = False) -> dict[str, float]:
        """Returns, by thread name, the share of the time on a core or, if `is_queued`, in the run queue."""
        first, *others = self.list_counters(start_s, end_s)
        millis: Counter[str] = Counter()
        for sample in others:
            millis.update({name: times[is_queued] for name, times in sample["threads"].items()})
        return {name: total / 1000 / (others[-1]["time_s"] - first["time_s"]) for name, total in millis.items()}

    def get_status(self, time_s: float) -> Sample:
        """Returns the newest status at `time_s`, or an empty one."""
        index = bisect_right(self.status_times, time_s) - 1
        is_recent = index >= 0 and time_s - self.status_times[index] < MAX_STATUS_AGE_S
        return self.statuses[index] if is_recent else {}

    def get_leaders(self, time_s: float) -> dict[int, Sample]:
        """Returns the LeaderStatus of each shard that the node leads."""
        return {shard["shard"]: shard["leader"] for shard in self.get_status(time_s).get("shards", [])}

    def is_root_leader(self, time_s: float) -> bool:
        return bool(self.get_status(time_s).get("root", {}).get("is_leader"))

    def is_degraded(self, time_s: float) -> bool:
        return bool(self.get_status(time_s).get("degradation", "NONE") != "NONE")


def format_shares(counts: Counter[str]) -> str:
    return ", ".join(f"{name} {count / counts.total():.0%}" for name, count in counts.items())


def format_usage(machines: Iterable[Machine], start_s: float, end_s: float) -> str:
    """Describes the mean machine."""
    machines = list(machines)
    ticks: Counter[str] = Counter()
    for machine in machines:
        ticks.update(machine.count_ticks(start_s, end_s))
    sent_bytes, sent_packets, written_bytes = (
        sum(machine.compute_rate(counter, start_s, end_s) for machine in machines) / len(machines)
        for counter in ("sent_bytes", "sent_packets", "written_bytes")
    )
    return (
        f"{format_shares(ticks)}; sent {sent_bytes / 1e6:.1f} MB/s in {sent_packets:,.0f} packets/s;"
        f" written {written_bytes / 1e6:.0f} MB/s"
    )
