"""The limits of the API's sizes and times, and batches that stay within them."""

import math
import threading
from collections.abc import Callable, Iterable, Iterator
from typing import TypeVar

from factd.errors import create_invalid_argument

MAX_KEY_BYTES = 1024
MAX_VALUE_BYTES = 1 << 20
MAX_REQUEST_BYTES = 8 << 20
MAX_MESSAGE_BYTES = 64 << 20
BATCH_COUNT = 4096
BATCH_BYTES = 1 << 20
# About 3 years, or less if the platform's locks require it. gRPC's deadline overflows after the year 2262.
_MAX_TIMEOUT_S = min(1e8, threading.TIMEOUT_MAX)
_MAX_UINT32 = (1 << 32) - 1
_MAX_TTL_S = 2_147_483

Item = TypeVar("Item")


def clamp_timeout(timeout_s: float) -> float:
    """Return a timeout that gRPC, locks and `Thread.join` accept, even for `math.inf`."""
    return min(timeout_s, _MAX_TIMEOUT_S)


def convert_to_milliseconds(duration_s: float) -> int:
    """Return the value of a uint32 field: rounded up, and at most about 49 days."""
    return math.ceil(min(duration_s * 1000, _MAX_UINT32))


def convert_ttl(ttl_s: float | None) -> int | None:
    """Return the value of `Put.ttl_ms`."""
    if ttl_s is None:
        return None
    if not 0 < ttl_s <= _MAX_TTL_S:
        raise create_invalid_argument(f"ttl_s must be above 0 and at most {_MAX_TTL_S}, got {ttl_s}")
    return convert_to_milliseconds(ttl_s)


def check_key(key: str) -> None:
    if not 0 < len(key.encode()) <= MAX_KEY_BYTES:
        raise create_invalid_argument(f"key must have 1 to {MAX_KEY_BYTES} bytes, got {len(key.encode())}")


def check_key_collection(keys: Iterable[str]) -> None:
    """A str is an Iterable[str] of its characters, so no type checker reports it."""
    if isinstance(keys, str | bytes):
        raise TypeError(f"keys must be a collection of keys, got the single {type(keys).__name__} {keys!r}")


def check_value(value: bytes) -> None:
    if not isinstance(value, bytes):
        raise TypeError(f"the value must be bytes, got {type(value).__name__}")
    if len(value) > MAX_VALUE_BYTES:
        raise create_invalid_argument(f"the value has {len(value)} bytes; the limit is {MAX_VALUE_BYTES}")


def split_into_batches(items: Iterable[Item], get_size: Callable[[Item], int]) -> Iterator[list[Item]]:
    """Yield batches that end at BATCH_COUNT items, or with the item that reaches BATCH_BYTES."""
    batch: list[Item] = []
    byte_count = 0
    for item in items:
        batch.append(item)
        byte_count += get_size(item)
        if len(batch) == BATCH_COUNT or byte_count >= BATCH_BYTES:
            yield batch
            batch, byte_count = [], 0
    if batch:
        yield batch
