# A running client accepted a cluster whose disks were all rolled back

**Found by** an independent tester (a model), with one and with three real processes.

**Symptom.** After every data directory was replaced by an older copy, the client that had written `new` got VALID `old`. Its
compare-and-set then matched a version that the cluster had issued again for another value.

**Cause.** No node can know that all disks are old. Only clients have the evidence, and they sent none.

| Option | Verdict |
| --- | --- |
| The client sends its highest revision | Other clients' writes soon take the cluster past it. |
| The revision and its Raft term | The rolled-back cluster elects a leader with the same term. |
| A hash chain over all entries | It would also detect a snapshot that includes memory, but a node would have to keep a hash for every revision. |
| **The revision and a random id of its term** | Chosen. A node keeps three numbers for each of the last 4,096 terms. |

**Fix.** A root leader's first entry has a random term id. A client sends `factd-position: EPOCH.REVISION.TERM_ID` with each call. A node
that has this position serves the call at once. Otherwise it reads no request until a barrier has passed, and then decides. A process's
history only grows, so a stream is checked once, and a lookup on it costs one comparison for each response message. Responses carry the
position, because [polls miss the last calls](r2-answers-of-dropped-nodes.md).

A higher epoch accepts every position, so running clients follow a recovery or restore. One start with `--trust-disk` thus accepts a
rollback, and moves all versions past the lost ones. The refusal is UNAVAILABLE and not permanent, so that workers and consumers
continue by themselves when the current disks return.

The same check enforces `factd-min-epoch`. Before, a client only discarded the response of a dropped node, which had already applied the write.

**A wrong guess.** The first version stored only the first revision of each term. The log index of Raft's own entry after an election
is no revision, but the lost history may have a write there, which then seemed to belong to the previous term. Each term now
also records where its predecessor ended.

**A gap in the first fix.** A second developer (a model) rolled back only the root voters, while the other nodes kept running. Those had
the client's position in their own history, passed barriers with the voters, and forwarded lookups to them. Barrier messages now carry
the term id too, and a node ignores those of another history. It then passes no barrier, and its status says why.

**Limits.** The position covers the root log only, so first
definitions and commits needed [another fix](rollback-of-first-definitions.md). A snapshot that includes the leader's memory continues its term, and is
refused only until it passes the client's revision. An answer that another node has computed can be a few revisions ahead of the
position that accompanies it, until the client's next response or poll.

**Tests.** `RolledBackClusterTest`, `HistoryCheckTest`, `TermHistoryTest`, `HttpFramingTest` and `conformance/test_sdk_history.py`.
