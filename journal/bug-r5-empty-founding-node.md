# R5: a wiped single node founds a new cluster

**Found by** the developers, who had documented it. **It is open.**

**Symptom.** A single founding node that starts on an empty disk founds a new cluster, in which a new client finds no data. Clients of the old cluster refuse it, because it has another uid.

**Cause.** Its first start and that start have the same command line and the same empty directory, and no other node exists to ask. No rule can accept one and refuse the other.

Only a separate initialization step, such as PostgreSQL's `initdb`, separates them. That would break every documented way to start a cluster, and is not built. A node that is started
with `--address` in place of `--nodes` never founds a cluster.

The other half was that a removed node, wiped and started under its old id, counts as a lost disk. By reading, it gets its layout only from a node that has passed a barrier,
and exits if that layout has its removal. A member that was cut off before the removal can still admit it as an empty voter. It then is a voter that has lost its disk, and
the rules for those apply. Refusing layouts from nodes without a majority would stop the rejoin of a wiped node beside a demoted one.

**Test.** `RecoveryTest.singleFoundingNodeWithAnEmptyDiskFoundsNoNewCluster` is expected to fail.
