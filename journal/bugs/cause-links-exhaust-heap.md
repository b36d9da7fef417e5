# One write to shared keys exhausted the heap

**Found by** an independent tester (a model), as a gap in [an earlier bound](changed-keys-exhaust-heap.md).

**Symptom.** A node with a heap of 256 MiB had 40,000 queued repairs, each caused by its own price. All of them also depended on 1,000 rates, and each rate had a reader that failed on its next value. After one write of the rates, the node exited with `OutOfMemoryError`.

**Cause.** A changed key is linked to the cause of each task that depends on it, so that its next write is held while those tasks make progress. The links grew as changed keys times causes, and no limit counted them. The FAILED readers kept the rates' causes from expiring.

**Fix.** A shard has at most one link for every four tasks of its share of the task limit. Beyond that, a key gets only its first link, to an active cause. The sets of links shrink when links are removed. Only holds use the links: no lookup, commit check or wait reads them.

**Not chosen.** A limit for each key would shorten the holds of a single shared key on any heap. A key that counted as active with any task of the shard would be held forever on a busy shard.

**Result.** The tester's script exhausted the heap before the fix, and in none of three runs after it.

**Cost.** At the limit, a key's hold may end before its repairs do, so more runs can be superseded. Starved facts still hold their closures.

**Still open.** The search visits every dependent once for each changed key, here 40 million times, and a wait for a later write lasts until it ends. In those runs, on a loaded machine, that took 21 s, 50 s and over 60 s, when the last of these runs was stopped.

**Tests.** `CauseTableTest`. `SharedKeyWaitTest` shows the delayed wait, and is expected to fail.
