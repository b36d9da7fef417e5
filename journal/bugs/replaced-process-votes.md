# A suspended process voted after another had replaced it

**Found by.** a developer (a model), on real processes, while examining whether a storage UUID is needed.

**Symptom.** A process was suspended, and another started under its host name. The successor acknowledged a write with node 0 and died. The resumed process and the lagging
node 2 then served the old value, and accepted writes.

**Cause.** The rejoin rule assumes that old state arrives through a restart, and the resumed process never restarted.

**Fix.** Each node remembers the processes that have answered at a peer's address (`ProcessHistory`), and refuses all but the last. The list needs no disk, because a
node that restarts catches up with the other voters first.

**Rejected.** A storage UUID would catch this only if the successor's directory was empty, and not if it was a clone or the same network volume.

**Incomplete first fix.** It checked only direct connections. An independent reviewer (a model) lost the write again: a node that had just started, and so knew no
successor, relayed for the old process. A relayed frame now names its origin's process, and its receiver applies and updates the same list.

**Remaining.** A machine that is reverted to a snapshot of its memory keeps its process id, and needs [another check](reverted-memory.md).

**Cost.** A replaced process must be restarted before it is accepted again. A relayed frame has 8 more bytes.

**Test.** `PeerTransportTest.refusesAProcessThatReturnsAfterAnotherHadItsAddress`, `PeerTransportTest.refusesAProcessWhoseSuccessorItHeardOnlyThroughARelay`, `ProcessHistoryTest`.
