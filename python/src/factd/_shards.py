"""The shards of a fact's key."""

import zlib

_SLOT_COUNT = 16_384


def list_split_shards(key: str, founding_count: int, shard_count: int) -> list[int]:
    """Return the key's shard after each round of splits that has started with `shard_count` shards."""
    tag, closing_brace, _ = key.partition("{")[2].partition("}")
    slot = zlib.crc32((tag if tag and closing_brace else key).encode()) % _SLOT_COUNT
    shard, round_count = slot * founding_count // _SLOT_COUNT, founding_count
    shards = []
    while round_count < shard_count:
        shard += slot * 2 * round_count // _SLOT_COUNT % 2 * round_count
        shards.append(shard)
        round_count *= 2
    return shards
