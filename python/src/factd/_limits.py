"""The size limits of the API, and batches that stay within them."""

from collections.abc import Callable, Iterable, Iterator
from typing import TypeVar

from factd.errors import create_invalid_argument

MAX_KEY_BYTES = 1024
MAX_VALUE_BYTES = 1 << 20
MAX_REQUEST_BYTES = 8 << 20
MAX_MESSAGE_BYTES = 64 << 20
BATCH_COUNT = 4096
BATCH_BYTES = 1 << 20

Item = TypeVar("Item")


def check_key(key: str) -> None:
    if not 0 < len(key.encode()) <= MAX_KEY_BYTES:
        raise create_invalid_argument(f"key must have 1 to {MAX_KEY_BYTES} bytes, got {len(key.encode())}")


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
