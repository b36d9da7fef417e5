# The PostgreSQL source

## Problem

A source of 36 lines left PostgreSQL at 130 and factd at 100, VALID, after a killed instance's delayed write. Fifty updates of one rate delayed an
unrelated row by 31 s, because each waited for its own hold. A transaction of 20,000 rows did not fit a write, and a stopped source went unreported.

## The driver, not Debezium

Debezium's engine brings 22 jars, stores offsets apart from the data, and reports an unchanged TOAST value as a placeholder. The position has to be in
the same write as the rows, so little of it would remain. Version 1 of pgoutput is seven message types. Checked in the source of pgjdbc 42.7.15: `readPending`
consumes keepalives and exposes only `getLastReceiveLSN`, which is a safe position only between transactions; `automaticFlush` is on by default and
confirms positions that the client has not stored; closing the stream reads all pending data.

## Fencing

Each write tests two records. A new instance replaces `state`. Testing only `position` was the first design, but a takeover by compare-and-set on a record that the
old instance writes every few milliseconds can starve. Testing only `state` misses a recovery of factd that loses acknowledged writes.

A conditional write gave every record a new version, so each heartbeat and each update of an unmapped column would have made facts stale.
`keeps_unchanged_versions` limits that to the tested records.

One write is in flight. Pipelining would let writes share one hold instead of two, but a later write could then apply after an earlier one has failed.

At first the cluster chose the hold. But a starved fact gets holds of up to 16 s, which outlast the heartbeat, so the source limits its own to 1 s. A test with a repair that never ends drew attention to
this by taking 18 s. The guess that the source had been held was wrong: it was the test's delete of that fact. With the limit, a row behind 500 updates of the hot key arrived after 1 to 2 s.

The newest instance wins, and the older exits. A standby was rejected: creating a slot waits for running transactions for any time, which a standby
cannot tell from a pause.

## Large writes

| Option | Result |
| --- | --- |
| One larger log entry | Blocks the root log, and exceeds the peer message limit. |
| A staging area in the root state | Needs a snapshot format, memory accounting, backup support and a timeout. |
| Parts as evidence records with a time to live | Chosen. All four exist already. The publishing write names the parts, and each node expands it at apply. |

Parts are slices of one encoding, so a value of 1 MiB needs no special case. The apply is one step of the node loop, which bounds the limit.

## Snapshots and TRUNCATE

| Option | Result |
| --- | --- |
| Stage the whole snapshot | The best availability, but one revision of 10 million rows stalls every node. |
| A hidden dependency of each reader on its prefix | Costs a closure entry for every fact, and misses facts that are older than the source. |
| Fail the readers | Sends a withdrawal for every fact downstream. |
| Refuse reads of the prefix, and rewrite its records | Chosen. It costs one volatile read while there is no guard. |

Closures hold hashes, so no index finds the readers of a prefix. Rewriting each record with its own value does. It keeps `valueVersion`, so early cutoff
still applies afterwards, which deleting everything first would lose. It also marks the old rows: whatever has no newer version at the end is gone, so the
source holds no set of keys. A guard is an ordinary record, which needed no new change type and works from every client.

## Schema changes

pgoutput reports no DDL. `ALTER COLUMN TYPE numeric USING amount + 1` changes every row and sends nothing, not even another type. The source compares
the catalog instead: that statement alone changes both a column's `xmin` and the table's file.

The first design compared once a second. The LSN could then pass a DDL statement through a keepalive, and a caller that had waited for it would read
old values. The full query also waits behind an exclusive lock on any mapped table. Now one lock-free query hashes the catalog rows before each write, and
the full comparison runs only when that hash changes.

That was not enough either. PostgreSQL sends a commit as soon as it is flushed, which is before other sessions see it, and on a loaded machine the query ran in between. Stopping while
any DDL is open would stall all tables behind a long `TRUNCATE` and load. So the source keeps writing, with its `position`, and only the `lsn` record for which callers wait stays behind
while a catalog row of a mapped table has a recent `xmax`. `ATTACH PARTITION` only inserts rows, so a wait could still end up to a second early after it, until it
became a [barrier](bugs/source-wait-ends-without-the-commit.md).

A test once stopped with "publication omits mapped columns" on a suitable table. `pg_publication_tables` had waited for the lock of an `ALTER TABLE`, and then
combined the new column numbers with the statement's old snapshot of their names. The comparison now counts only if the hash is the same before and after it.

With `publish_via_partition_root`, a TRUNCATE of one partition is not sent at all, so the source maps the leaves itself.

## The heartbeat

Renewing it on a timer would keep it alive while the source is an hour behind. The source reads PostgreSQL's current LSN, and renews only in the write that
reaches it, with the time to live minus the time that this took.
