# The production host of the Raft core

## Problem

With SOFAJRaft, a small log entry takes 26 context switches, and each replica has its own threads. The new core has no threads or I/O,
so it needs a host with real files and sockets. `--enable-raft-core` (`FACTD_ENABLE_RAFT_CORE`) selects that host, on all nodes at once.

## Design

| Part | Choice | Reason |
| --- | --- | --- |
| Files | Those of 0.5.0. `SegmentLog`, `TermFile` and `StoredMembers` have no SOFAJRaft type. | A cluster can change the implementation in both directions. |
| Writes | One queue for each log, on 16 shared threads, and one more for the root group | Slow disks overlap syncs, and barriers must not wait behind shards. |
| Messages | Fixed-width fields with a CRC32C. Entries, their replies and commit notices go to the group's thread. | A commit needs no hand-off but the one to the disk. |
| Liveness | One monitor for each node | Idle groups need few heartbeats. |
| Snapshots | The resumable download of 0.5.0, three at a time and one for the root group | It needs no loop. |

No alternative was built, and the pool sizes are guesses. No gain has been measured.

## State

`RaftHostTest` passes: each implementation continues from the files of the other, and a wiped leader catches up from a snapshot.

## Plan

1. Run `factd bench`, and `experiments/raft/run.py 9 350 150/s`, on both implementations. `BenchmarkNode` gives each group a thread, and reads
   sockets on others, so it needs the server's loops to show the whole gain.
2. Run `ConvergenceTest`, `DamageTest`, `RejoinTest` and the system tests with the variable. Tests that intercept SOFAJRaft's frames need equivalents.
3. Add what the old adapter has: the status text that names `damaged/`, and a bound on catch-up bytes for the node and not for each group.
