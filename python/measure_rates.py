#!/usr/bin/env python3
"""Prints the Python SDK's rates of single lookups and of repairs, against the cluster in FACTD_ENDPOINTS."""

import time
from concurrent.futures import ThreadPoolExecutor

from factd import Client, Definition, Function, Worker

NAME = f"measure-python/{time.time_ns()}"
KEYS = [f"{NAME}/{index}" for index in range(20_000)]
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


def main() -> None:
    function = Function(NAME, lambda context: context.key.encode() + (context.read_evidence(NAME) or b""))
    with Client() as client:
        with Worker([function], slots=64):
            client.define_all(Definition(key=key, function=NAME) for key in KEYS)
            client.lookup_all(KEYS, wait_s=TIMEOUT_S)
            for value in (b"1", b"2"):
                start_time, start_cpu_s = time.monotonic(), time.process_time()
                assert client.wait_for_repairs(client.put(NAME, value).revision, TIMEOUT_S).is_done
                cpu_micros = (time.process_time() - start_cpu_s) / len(KEYS) * 1e6
                print(f"64 slots: {len(KEYS) / (time.monotonic() - start_time):.0f} facts/s, {cpu_micros:.0f} µs each")
        for thread_count in (1, 32):
            with ThreadPoolExecutor(thread_count) as executor:
                count = sum(executor.map(count_lookups, [client] * thread_count, [value] * thread_count))
            print(f"{thread_count} threads: {count / LOOKUP_DURATION_S:.0f} lookups/s")


if __name__ == "__main__":
    main()
