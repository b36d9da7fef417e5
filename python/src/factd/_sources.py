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
    expected_lsn = parse_lsn(lsn)
    deadline = time.monotonic() + timeout_s
    intervals_ms = itertools.count(1)
    while True:
        record = get_record(f"factd/source/{source}/lsn")
        position = record.value.decode()
        if record.version != 0 and parse_lsn(position) >= expected_lsn:
            return record.version
        if time.monotonic() >= deadline:
            raise TimeoutError(
                f"source {source} is at {position}, and has not reached {lsn}"
                if record.version != 0
                else f"no source named {source!r} has started"
            )
        time.sleep(min(next(intervals_ms), _MAX_POLL_INTERVAL_MS) / 1000)
