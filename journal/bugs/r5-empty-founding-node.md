# R5: a wiped single node founds a new cluster

**Found by** the developers, who had documented it. **It is open.**

**Symptom.** A single founding node that starts on an empty disk founds a new cluster, in which a new client finds no data. Clients of the old cluster refuse it, because it has another uid.

**Cause.** Its first start and that start have the same command line and the same empty directory, and no other node exists to ask. No rule can accept one and refuse the other.

Only a separate initialization step, such as PostgreSQL's `initdb`, separates them. That would break every documented way to start a cluster, and is not built. A node that is started
with `--address` in place of `--nodes` never founds a cluster.

The other half is a [wiped node that was removed](r5-wiped-removed-node.md).

**Cost.** None, because nothing has changed.

**Test.** `RecoveryTest.singleFoundingNodeWithAnEmptyDiskFoundsNoNewCluster` is expected to fail.
