"""Waits until a PostgreSQL source has written a position."""

import itertools
import re
import time
from collections.abc import Callable

from factd.v1.evidence_pb2 import EvidenceRecord

_MAX_POLL_INTERVAL_MS = 50


def parse_lsn(text: str) -> int:
    match = re.fullmatch(r"([0-9A-Fa-f]{1,8})/([0-9A-Fa-f]{1,8})", text.strip())
    if match is None:
        raise ValueError(f"expected an LSN such as 0/16B3748, got {text!r}")
    return int(match[1], 16) << 32 | int(match[2], 16)


def wait_for_lsn(get_record: Callable[[str], EvidenceRecord], source: str, lsn: str, timeout_s: float) -> int:
    """Also wait for the source's barrier: an LSN recurs after a failover, and may precede an asynchronous commit."""
    expected_lsn = parse_lsn(lsn)
    deadline = time.monotonic() + timeout_s
    prefix = f"factd/source/{source}/"
    start_revision = get_record(prefix + "position").version
    intervals_ms = itertools.count(1)
    while True:
        barrier = get_record(prefix + "barrier")
        record = get_record(prefix + "lsn")
        position = record.value.decode()
        if record.version == 0:
            problem = f"no source named {source!r} has started"
        elif parse_lsn(position) < expected_lsn:
            problem = f"source {source} is at {position}, and has not reached {lsn}"
        elif barrier.version == 0:
            problem = f"source {source} has written no barrier; upgrade it if it has release 0.6.0"
        elif int(barrier.value) <= start_revision:
            problem = f"source {source} has not caught up with PostgreSQL since the wait began"
        else:
            return max(record.version, barrier.version)
        if time.monotonic() >= deadline:
            raise TimeoutError(problem)
        time.sleep(min(next(intervals_ms), _MAX_POLL_INTERVAL_MS) / 1000)
