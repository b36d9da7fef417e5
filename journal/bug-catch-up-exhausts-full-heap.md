# A follower's catch-up can exhaust the full heap of its leader (open)

**Found by** a developer (a model), on three real nodes whose heaps of 512 MiB were filled with values of 20 KB until a define was refused. `snapshot-log-bytes` was 1,000,000.

**Symptom.** A killed node returned during a storm. In two of six returns, another node exited with `OutOfMemoryError`.

**Cause,** from one heap dump. Beside 297 MiB of records, the largest item was 47 MiB of unanswered append requests. Each group may have eight of them for each follower, of over 1 MiB each.
`SendWindow` limits the bytes that are sent, and not those that wait for it.

**Not fixed.** SOFAJRaft builds a request before any limit of the node applies. Fewer requests for each group on a small heap would change the pipelining and the batching of followers, which has not been tried.

**Test.** `FollowerBatcherTest.unansweredRequestsOfANodeFitASixteenthOfASmallHeap` is expected to fail. It checks the limit, and does not reproduce the exit.
