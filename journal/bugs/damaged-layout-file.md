# A node with a damaged layout file did not join a restart of all nodes

**Found by** an independent tester (a model), by reading.

**Symptom.** The node reported that its data directory was new, and the cluster waited for `--trust-disk`, which recomputes every fact.

**Cause.** A node without a layout counts as new, and only a node that has joined admits one.

**Fix.** A node writes the layout twice, and reads the first intact file. Each start rewrites both.

**Failed attempt.** Letting a node that has a root log take the layout of any peer. In the Spin model, a forced survivor then took that of the dropped nodes and answered their queries,
and a committed entry was lost. Its own snapshot has the right layout, but the replica may answer before that is installed.

**Cost.** One more file, and two more syncs in the background for each layout. If both files are damaged, the node still counts as new.

**Tests.** `LayoutFileTest`, and `DamagedLayoutTest` on real processes.
