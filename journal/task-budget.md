# A budget for each task

**Problem.** The node loop and the shard loops carry Raft, so a long task causes elections. Each release added a walk whose length the user controls, and no test noticed:
a task takes no virtual time, and timed tests are unreliable.

**Design.** `WorkCounter` counts steps at the primitives that such walks use: 10 for a search of a `LongTable`, and one for each slot that it passes, each closure entry and each comparison of a closure's sort.
The simulation fails any seed or scenario in which one task takes over 2 million (`TASK_IS_SHORT`). The largest ordinary writes take about half of that. Snapshots and background tasks are exempt, since a real node runs them on other threads.
The counter follows Java's assertion switch, so a server pays nothing. Random seeds have small graphs, so `LongTaskTest` supplies large ones.

**Not chosen.** Allocated bytes depend on the compiler, and miss searches. CPU time is not deterministic.

**Limits.** It does not count walks of heap collections, postings, or the encoding of messages. Nor does it bound the queue of a loop.

**What it found.**

| Task | Steps | State |
| --- | --- | --- |
| Facts that arrive in the order of their hashes, as in a split or a scan of redefinitions | 3 to 7 million for 16,000 facts or fewer | [Fixed](bugs/clustered-hashes-in-tables.md) |
| The largest staged write | 33 million | Open; the [design](evidence-path.md#staged-writes) needs invisible rows. |
| The first check of a closure of 262,144 entries | 3 million | Open. Its 34 callers, lookups among them, need an answer at once, and neither STALE nor VALID is a safe guess. |
