#!/usr/bin/env python3
"""Runs `factd bench`, and prints the CPU time of the servers and the packets of each phase.

Usage: measure_inputs.py COMMAND...

The CPU time omits the compiler threads. The packets are those of the whole network namespace.
"""

import re
import subprocess
import sys
import threading
import time
from pathlib import Path

# Seconds after the start of the measurement.
PHASES = {"warm": (17, 37.9), "slow": (38, 46)}


def read_cpu_seconds(process_ids):
    nanos = 0
    for process_id in process_ids:
        for thread in Path(f"/proc/{process_id}/task").iterdir():
            try:
                if "Compiler" not in (thread / "comm").read_text():
                    nanos += int((thread / "schedstat").read_text().split()[0])
            except OSError:
                continue  # The thread has exited.
    return nanos / 1e9


def read_packet_count():
    return int(re.search(r"lo:\s*\d+\s+(\d+)", Path("/proc/net/dev").read_text())[1])


def measure_phases(process_ids):
    start = time.monotonic()
    for name, (first, last) in PHASES.items():
        time.sleep(max(0, start + first - time.monotonic()))
        cpu_seconds, packet_count = read_cpu_seconds(process_ids), read_packet_count()
        time.sleep(max(0, start + last - time.monotonic()))
        cpu_seconds = read_cpu_seconds(process_ids) - cpu_seconds
        packet_count = read_packet_count() - packet_count
        print(f"phase {name}: {cpu_seconds:.1f} CPU s, {packet_count} packets", flush=True)


def main():
    process_ids = []
    with subprocess.Popen(sys.argv[1:], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as bench:
        for line in bench.stdout:
            print(line, end="", flush=True)
            process_ids += re.findall(r"node \d+: pid (\d+)", line)
            if "measurement starts" in line:
                threading.Thread(target=measure_phases, args=(process_ids,), daemon=True).start()
    sys.exit(bench.returncode)


if __name__ == "__main__":
    main()
