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

A leader that has seen no entry of a running leader since its start adds the wall-clock time since the last entry; see
[the bug](bugs/restore-revives-expired-evidence.md).

An expiry names the revision of the put that it ends, so a renewal that precedes it in the log wins.

## Finding due records

| Index | Why not |
| --- | --- |
| One page of 4,096 deadlines for each commit, in hash order (0.6.0) | It fell behind without bound, and walked a whole table that had become sparse. |
| A heap or a timing wheel | A renewal must move its element, or leave one that stays for up to 24 days. |
| Each replica deletes what the entry's stamp has passed | It changes how entries apply, and one entry's work has no bound. |
| **A tournament tree over buckets of the hash table** | Chosen. |

The tree has a lower bound for each 16 to 32 slots. A put lowers it, and nothing else touches it. The leader reads the bucket with the earliest bound once
that is due, and so corrects it. A new leader reads every bucket once, because the expiries of its predecessor may have been lost.

## Order and rate

Expiries join the queue of writes, so none overtakes a write that the leader has received. A due record first publishes its held writes: a feed whose
*changed* value is held for longer than the time to live would otherwise lose its record. The expiry follows in any case, since a held write may fail its
condition, or only test the record.

At most 131,072 expiries are unapplied, so that a backlog delays a write by a bounded time. Each queued change permits two more. Expiries thus outpace any
write rate, and the nodes' delay limits refuse the excess writes. Refusing only expiring puts was rejected: it would refuse a heartbeat's renewal.

## Tests

`RecordExpirerTest`, `ExpiryTest`, and a feed in every sixth simulation seed. The oracle reads expiries from the committed log, and derives their effect by itself.
