# A healthy node logged "failed to persist term"

**Found by** a developer (a model), who followed an unconfirmed lead. It showed at the first start of two nodes with one replica, and for each group of a single node with `--trust-disk`.

**Cause.** SOFAJRaft elects a lone voter as soon as it starts. `TermStorage` prevents that until the replica has rejoined, by reporting its vote as not stored, which the library logs as an error.

**Fix.** The node's log drops that line. A real failure of the same write is still logged with its cause, and stops the node.
The election is in a private method, and the logger has no filter, so neither was an option.

**Cost.** A string search for each log line.

**Test.** `TwoNodeClusterTest.onlyAnEmptyNodeNeedsTheReplicaCount`.
