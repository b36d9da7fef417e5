# With many shards, idle connections still used up the file descriptors

**Found by** an independent tester (a model), who attacked the fix of N58.

**Symptom.** With 512 shards and a limit of 1,024 descriptors, idle connections stopped a node at its next log file.

**Cause.** Each port got a share of the whole limit, although each replica keeps a file open.

**Fix.** The shares are of the descriptors that files and peers leave, which the node counts at most once a second.

**Cost.** Fewer connections at a low limit. Replicas that a node gains afterwards use the remaining three eighths.

**Test.** `ConnectionLimitsTest.idleConnectionsLeaveDescriptorsForTheLog` with 300 shards.
