#!/usr/bin/env python3
"""Prints a JSON line with this machine's counters at each interval, until it gets a signal.

Machine counters are cumulative. Thread times are the increases since the previous line.
"""

import argparse
import json
import threading
import time
import urllib.request
from collections.abc import Callable
from contextlib import suppress
from http.client import HTTPException
from pathlib import Path
from typing import Any

PROC = Path("/proc")
CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
OMITTED_STATUS_FIELDS = {"topology", "lookups", "functions", "repair_time", "memory_bytes", "outbox_quota_bytes"}
OUTPUT_LOCK = threading.Lock()


def read_machine(interface: str, disk: str) -> dict[str, Any]:
    cpu_ticks = map(int, (PROC / "stat").read_text().split()[1:9])
    disk_fields = Path("/sys/block", disk, "stat").read_text().split()
    network = Path("/sys/class/net", interface, "statistics")
    memory_lines = (PROC / "meminfo").read_text().splitlines()
    return {
        "monotonic_s": round(time.monotonic(), 3),
        "cpu_ticks": dict(zip(CPU_STATES, cpu_ticks, strict=True)),
        "read_bytes": int(disk_fields[2]) * 512,
        "written_bytes": int(disk_fields[6]) * 512,
        "sent_bytes": int((network / "tx_bytes").read_text()),
        "sent_packets": int((network / "tx_packets").read_text()),
        "available_mib": int(memory_lines[2].split()[1]) // 1024,
    }


class ThreadSampler:
    """Measures the threads of the process whose command line has `argument`, also across its restarts."""

    def __init__(self, argument: str) -> None:
        self.argument = argument.encode()
        self.process: Path | None = None
        self.previous_times: dict[str, list[int]] = {}

    def find_process(self) -> Path | None:
        for process in PROC.glob("[0-9]*"):
            with suppress(OSError):
                arguments = (process / "cmdline").read_bytes().split(b"\0")
                if arguments[0].endswith(b"java") and self.argument in arguments:
                    return process
        return None

    def read_threads(self) -> dict[str, list[int]]:
        """Returns, by thread name, the milliseconds on a core, in the run queue, and in the kernel."""
        if self.process is None or not self.process.exists():
            self.process = self.find_process()
        increases: dict[str, list[int]] = {}
        # A thread or the process may exit during the scan.
        with suppress(OSError):
            for thread in (self.process / "task").iterdir() if self.process else ():
                with suppress(OSError):
                    name, _, fields = (thread / "stat").read_text().partition("(")[2].rpartition(")")
                    running_ns, queued_ns, _ = (thread / "schedstat").read_text().split()
                    times = [int(running_ns) // 10**6, int(queued_ns) // 10**6, int(fields.split()[12]) * 10]
                    previous = self.previous_times.get(thread.name, [0, 0, 0])
                    self.previous_times[thread.name] = times
                    if times != previous:
                        sums = increases.get(name, [0, 0, 0])
                        increases[name] = [s + t - p for s, t, p in zip(sums, times, previous, strict=True)]
        return increases


def omit_fields(message: dict[str, Any]) -> dict[str, Any]:
    return {name: value for name, value in message.items() if name not in OMITTED_STATUS_FIELDS}


def read_status(url: str) -> dict[str, Any]:
    """The status is null if the node does not answer within 5 s. It has only the shards that the node leads."""
    try:
        with urllib.request.urlopen(url, timeout=5) as response:
            status = json.load(response, object_hook=omit_fields)
    except (OSError, HTTPException):
        return {"status": None}
    return {"status": status | {"shards": [shard for shard in status.get("shards", []) if shard.get("leader")]}}


def print_samples(read_sample: Callable[[], dict[str, Any]], interval_s: float) -> None:
    while True:
        time.sleep(interval_s - time.time() % interval_s)
        start_s = time.time()
        sample = read_sample()
        sample |= {"time_s": round(start_s, 3), "duration_s": round(time.time() - start_s, 3)}
        with OUTPUT_LOCK:
            print(json.dumps(sample, separators=(",", ":")), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--interface", required=True, help="the network interface, such as eth0")
    parser.add_argument("--disk", required=True, help="the block device, such as vda")
    parser.add_argument("--interval", type=float, default=0.25, help="in seconds")
    parser.add_argument("--java-argument", help="also sample the threads of the JVM with this argument, such as server")
    parser.add_argument("--status-url", help="also sample a node, such as http://localhost:7600/v1/status")
    options = parser.parse_args()
    if options.status_url:
        # A slow status request must not delay the machine's counters.
        arguments = (lambda: read_status(options.status_url), options.interval)
        threading.Thread(target=print_samples, args=arguments, daemon=True).start()
    threads = ThreadSampler(options.java_argument) if options.java_argument else None
    print_samples(
        lambda: read_machine(options.interface, options.disk) | {"threads": threads.read_threads() if threads else {}},
        options.interval,
    )


if __name__ == "__main__":
    main()
