# After `--trust-disk`, both hosts of a moving shard led it

**Found by** seed 10046522, the only failure of its kind in the final run. A lookup returned a lower version than an earlier one.

**Cause.** The shard had one replica. The source restarted on a disk from during the move, on which it was the only voter. The destination's disk was from the end of the move, on which
that node was the only voter. Neither had another voter to ask, so each started its own epoch. The destination then acknowledged the source's entries without storing them, because their indexes were below its
own epoch, and took the leadership back. The source's commits were lost, among them an acknowledged definition.

**Fix.** A trusted replica whose newest configuration has one voter first asks the other hosts that the layout names, until the trust timeout of 2 s. The one with the newer log continues.
A host that starts later asks too, and then finds the other's epoch.

**Not changed.** Without a flag, the only replica of a shard cannot detect an old disk, as `docs/guarantees.md` says. Two trusted hosts that cannot reach each other were [fixed later](trusted-hosts-of-a-move-behind-a-partition.md).

**Test.** `RecoveryEpochTest.trustedSourceAndDestinationOfAMoveContinueOneLog`. Over 10 seeds and 7 start intervals, the old code lost the definition 12 times and refused the lookup 4 times. The new code passed 200 of 200.
