#!/usr/bin/env python3
"""Prints the Python SDK's rates of single lookups and of repairs, against the cluster in FACTD_ENDPOINTS."""

import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from factd import Client, Definition, FactContext, Function, Worker

NAME = f"measure-python/{time.time_ns()}"
KEYS = [f"{NAME}/{index}" for index in range(20_000)]
COMPUTED_KEYS: set[str] = set()
SLOT_COUNT = 64
SLOW_VALUE = b"slow"
SLEEP_S = 0.004
LOOKUP_DURATION_S = 3
TIMEOUT_S = 120


def count_lookups(client: Client, expected: bytes) -> int:
    deadline = time.monotonic() + LOOKUP_DURATION_S
    count = 0
    while time.monotonic() < deadline:
        key = KEYS[count % len(KEYS)]
        assert client.lookup(key).value == key.encode() + expected
        count += 1
    return count


def compute_value(context: FactContext) -> bytes:
    value = context.read_evidence(NAME) or b""
    COMPUTED_KEYS.add(context.key)
    if value == SLOW_VALUE:
        time.sleep(SLEEP_S)
    return context.key.encode() + value


@contextmanager
def print_rate(name: str) -> Iterator[None]:
    start_time, start_cpu_s = time.monotonic(), time.process_time()
    yield
    cpu_micros = (time.process_time() - start_cpu_s) / len(KEYS) * 1e6
    print(f"{name}: {len(KEYS) / (time.monotonic() - start_time):.0f} facts/s, {cpu_micros:.0f} µs each")


def sleep_repeatedly(_: int) -> None:
    for _ in range(len(KEYS) // SLOT_COUNT):
        time.sleep(SLEEP_S)


def main() -> None:
    with print_rate("threads that only sleep"), ThreadPoolExecutor(SLOT_COUNT) as executor:
        executor.map(sleep_repeatedly, range(SLOT_COUNT))
    with Client() as client:
        client.define_all(Definition(key=key, function=NAME) for key in KEYS)
        with Worker([Function(NAME, compute_value)], slots=SLOT_COUNT):
            with print_rate("first runs without hints"):
                while len(COMPUTED_KEYS) < len(KEYS):
                    time.sleep(0.01)
            client.lookup_all(KEYS, wait_s=TIMEOUT_S)
            for name, value in (("warm-up", b"1"), ("4 ms functions", SLOW_VALUE), ("empty functions", b"2")):
                with print_rate(name):
                    assert client.wait_for_repairs(client.put(NAME, value).revision, TIMEOUT_S).is_done
        for thread_count in (1, 32):
            with ThreadPoolExecutor(thread_count) as executor:
                count = sum(executor.map(count_lookups, [client] * thread_count, [value] * thread_count))
            print(f"{thread_count} threads: {count / LOOKUP_DURATION_S:.0f} lookups/s")


if __name__ == "__main__":
    main()
