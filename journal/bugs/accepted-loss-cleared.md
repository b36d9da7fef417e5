# A second epoch cancelled `--accept-loss`

**Found by** an independent tester (a model), on real processes.

**Symptom.** The survivors started a second apart with `--accept-loss` for a split's child. Its keys stayed refused, and `factd status` asked for the same flag again.

**Cause.** A survivor that starts late raises the root group's term, which starts a further epoch. The leader had used its flags by then, and each epoch replaced the layout's list of accepted shards.
A founding shard lost its mark in the same way. By reading, it would then have started without an epoch after a further restart, and reused versions.

**Fix.** An epoch only adds to the list. A shard leaves it when it serves.

**Cost.** An acceptance cannot be taken back. The shard still continues from its files if a node has them.

**Test.** `ShardFoundingTest.acceptedLossOutlastsAFurtherEpoch`.
