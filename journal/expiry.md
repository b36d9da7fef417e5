# Evidence that expires

## Problem

When a feed stopped, its quotes stayed VALID for ever. A record needs a time to live that an election neither restarts nor shortens.

## Options

| Deadline | Why not |
| --- | --- |
| A wall-clock time in the row | A new leader whose clock is ahead deletes live records, and one that is behind keeps dead ones. |
| A timer in the leader's memory, restarted at an election | Elections that are more frequent than the time to live keep a record for ever. |
| **A clock in the log** | Chosen. |

Each root entry has a stamp. A new leader continues from the last entry's stamp, and adds its monotonic time since it received that entry. It must be the
last entry: a better estimate from an earlier one would jump relative to the last, whose puts would then expire early. A node that restarts loses the time
since that entry, so the leader logs an empty entry each second while any record has a deadline.

An expiry names the revision of the put that it ends, so a renewal that precedes it in the log wins.

## Finding due records

A heap of deadlines would need an object for each record, an update for each renewal, and a rebuild at each election. The leader instead reads 4,096
slots of an off-heap table of deadlines at each tick of 10 ms. A million expiring records are thus up to 2.5 s late (computed, not measured). A cluster
without such records reads nothing, and a put pays one size check.

## Holds

Not holding renewals is not enough. A feed whose *changed* value is held for longer than the time to live would lose its record although it is alive.
So a due record publishes its held writes in place of its expiry.

## Tests

`ExpiryTest`, and a feed in every sixth simulation seed. The oracle reads expiries from the committed log, and derives their effect by itself.
