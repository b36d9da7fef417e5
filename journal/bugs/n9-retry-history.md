# N9: the retry history could expire after 70 writes

**Found by** an independent tester (a model), on real processes.

**Symptom.** After 70 batches of 16,384 puts with `overlaps_earlier_write`, another client's retry got `HISTORY_EXPIRED`.

**Cause.** Each key of such a write took a slot in the ring of results.

**Fix.** Those claims have their own ring (`KeyClaims`). A second ring alone would still have expired every client's first attempts, because an evicted claim might
have been theirs. An eviction therefore records its client and sequence number, and expires only that client's earlier writes. Evicting a claim that a newer one
has replaced expires nothing.

**Cost.** A full ring of claims takes 32 MiB of heap and its index about 24 MiB more, by calculation. Root snapshots of format 3 contain it. Older entries replay with one ring.

**Test.** `WriteHistoryTest`.
