#!/usr/bin/env python3
"""Takes a share of every core's time at real-time priority, as a busy host does. Needs root."""

import argparse
import os
import time
from multiprocessing import Process

PERIOD_S = 0.01


def occupy_core(core: int, share: float, duration_s: float) -> None:
    os.sched_setaffinity(0, {core})
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    end_s = time.monotonic() + duration_s
    while (start_s := time.monotonic()) < end_s:
        while time.monotonic() < start_s + share * PERIOD_S:
            pass
        time.sleep((1 - share) * PERIOD_S)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--share", type=float, default=0.5)
    parser.add_argument("--duration", type=float, required=True, help="in seconds")
    options = parser.parse_args()
    for core in os.sched_getaffinity(0):
        Process(target=occupy_core, args=(core, options.share, options.duration)).start()


if __name__ == "__main__":
    main()
