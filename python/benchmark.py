"""Measure the share of a Python worker's slots that a storm keeps busy.

It runs against the cluster in FACTD_ENDPOINTS, and leaves its facts there under the prefix python-benchmark/.
"""

import argparse
import time

from factd import Client, Definition, FactContext, Function, Worker

NAME = f"python-benchmark/{time.time_ns()}"
COMPUTE_S = 0.01
FACTS_PER_SLOT = 400
TIMEOUT_S = 120


def measure_storms(slot_count: int, storm_count: int) -> None:
    run_durations: list[float] = []

    def compute_value(context: FactContext) -> bytes:
        value = context.read_evidence(NAME) or b""
        start_time = time.monotonic()
        time.sleep(COMPUTE_S)
        run_durations.append(time.monotonic() - start_time)
        return value

    keys = [f"{NAME}/{index}" for index in range(FACTS_PER_SLOT * slot_count)]
    with Client() as client, Worker([Function(NAME, compute_value)], slots=slot_count):
        client.define_all(Definition(key=key, function=NAME) for key in keys)
        client.lookup_all(keys, wait_s=TIMEOUT_S)
        for _ in range(storm_count):
            run_durations.clear()
            value = str(time.time_ns()).encode()
            start_time = time.monotonic()
            client.wait_for_repairs(client.put(NAME, value).revision, TIMEOUT_S)
            recovery_s = time.monotonic() - start_time
            if any(result.value != value for result in client.lookup_all(keys)):
                raise SystemExit("a fact does not have the new value")
            busy_fraction = sum(run_durations) / slot_count / recovery_s
            print(f"{len(keys)} facts in {recovery_s:.2f} s, slots {busy_fraction:.1%} busy")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--slots", type=int, default=32)
    parser.add_argument("--storms", type=int, default=3)
    arguments = parser.parse_args()
    measure_storms(arguments.slots, arguments.storms)
