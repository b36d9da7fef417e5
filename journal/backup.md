# Backup and restore

## The problem

A cluster is one root log and many shard logs, with no transaction across them. A copy of each is therefore not a state that
the cluster ever had. And a restore rewinds three counters that clients keep: revisions, fact versions and fencing tokens.

## A consistent cut without a pause

The shards are captured first, each on its confirmed leader, and the root group afterwards behind a barrier. The evidence is
then at least as new as every fact, so closures decide staleness as usual. Two cases remain. Both were found by reasoning, and
are tested by combining the files of backups that were taken at different times.

**A dropped tombstone.** A shard is captured, sweeps, and the root drops the tombstone before its own capture. A fact that read
the deleted key would look current. `sweptRevision < droppedThrough` detects this, and `create` retries. Capturing and downloading
one group after another would make the window as long as the backup, and a backup that takes longer than the sweep interval
might never succeed. So all captures are opened before any is downloaded.

**A lost input version.** A read B at version 5, but B's shard was captured at version 4. A retry does not help: all four backups
taken during storms had such facts (503, 103, 44 and 143 of 1,000,000). So the restore repairs them with a stale mark.

The first idea was to mark only facts that look current. That is wrong, because of early cutoff:

1. `rate` is 1, and B is 1 at version 4. B's shard is captured.
2. `rate` becomes 2. B is 2 at version 5, and A copies it. A's shard is captured.
3. `rate` becomes 1 again. The root is captured. A and B are both stale, so nothing looks wrong.
4. After the restore B recomputes to 1, which is unchanged, so its value version stays 4. A read version 5, which is not
   older, so the leader recommits A's value 2 without a worker. A is VALID and wrong.

Every commit that read a lost version is therefore marked, current or not, and so are its dependents; a mark disables cutoff.
The rule needs no evidence, only the versions of facts. With the marks disabled, both tests of this case fail.

Pausing commits in all shards for the capture would avoid both cases. It was not built: it needs a protocol that survives the
coordinator's failure, and stops repairs for as long as the slowest leader takes.

## Sharing the tables with Raft's snapshots

A table allowed one open capture. The options were to make either side wait, to trigger a Raft snapshot and send its file, or
to allow several captures. A Raft snapshot carries up to 1 GiB of notices that a restore discards, and cannot start while another
is being written, which widens the window above. Several captures took about ten lines.

An open capture keeps the old copy of each changed record on the heap, so a slow client during a storm could fill it. The node
writes the capture to a scratch file at its own pace, closes it, and streams the file.

## The base version

| Option | Why not |
| --- | --- |
| The backup's counters plus a constant | Two restores of one backup issue the same versions. |
| A random base | Versions could decrease between restores, and clients compare them. |
| A base that the operator supplies | Nobody knows how far the lost cluster got. |
| An epoch beside every version | It changes every message and comparison, and the epoch has the same problem. |
| **Microseconds since 1970** | Chosen. It increases across restores with no shared state, and stays below 2^53 until 2255. |

The costs are a dependence on the clock of one host at one moment, and versions of 8 bytes instead of 1 to 3. A node reported
151 MB of fact memory for 1,000,000 facts before the backup, and 281 MB after the restore and a recommit of every fact. That figure
does not separate the longer versions from the heap's free slots.

One run writes the directories of all nodes. With a run on each host, operators would have to pass the same base to each,
and a mismatch would give replicas with different logs.

### Taking it at the first start

Testers lowered fencing tokens in three ways: a kept copy of the output, a fast clock on the restoring host, and a term that 0.4.0 had
doubled after the backup. The first two need the base to be chosen when the nodes start.

| Option | Result |
| --- | --- |
| A recovery epoch at the first start | It makes every fact stale. Exempting the restored state would need a special case in both state machines and in every Raft host, and a late node would start a second epoch. |
| Each node uses its own clock | A node that starts again from the kept output has the newest log, and erases acknowledged writes. |
| **The nodes agree before Raft opens** | Chosen. Each stores a proposal, the highest of all wins, and each rewrites its snapshots. A running node answers with the agreed value, so a late copy is only an old disk. |

The costs are that the first start needs every node, and reads and writes each snapshot once more. The printed minimum epoch must not exceed the
base, so a node proposes at least the restore's time, unless its own clock is more than five minutes behind that. It then logs the right minimum.

The third case has no automatic fix. Doubling the terms of every restored format 2 backup would fail for a tripled term, and would make
a later restore of a newer backup lower them. The operator gives `--min-base-version`. Versions are then ahead of the clock, so each later
restore needs a minimum too, and a recovery adds only a million to the highest stored value.

## Old nodes, writes and subscribers

Peers and data directories already check a cluster id, so a restore generates a new one. A second, hidden id would have
spared the flag, but a node with an empty disk could not know it.

The restored retry history is empty and starts at the base. Every older write gets `HISTORY_EXPIRED`, whose meaning is exact: this
attempt was not applied, and an earlier one may have been.

Dropping the subscriptions would give a running consumer an error, but `Subscribe` is idempotent, so one that was offline would
recreate its subscription and notice nothing. The names are kept instead, and refuse both calls until they are deleted. A name
that is newer than the backup cannot be told from a new one. Refusing every unknown name would close that gap, but would break each
new subscriber for the rest of the cluster's life, so the operator lists such names.

A leader checked its consumers once, and ignored a failed leadership check, which could have left a consumer with neither
notices nor an error. It now repeats the check.

## Figures

Three nodes with 12 shards, 1,000,000 facts and 200,000 evidence records, on 16 cores of an AMD EPYC that other jobs were
loading. Times are the wall time of the command, in three runs. The backup has 80 to 85 MB.

| Measurement | Result |
| --- | --- |
| `create` | 4.7 to 5.5 s; 14 to 18 s during continuous storms |
| `verify` | 4.1 to 4.5 s |
| `restore`, three replicas | 8.2 to 8.9 s |
| Lookups at 2,000 a second during `create` | p99 3.6 to 6.6 ms, maximum 20 ms |
| The same between those backups | p99 1.7 to 4.5 ms, maximum 12 ms |
