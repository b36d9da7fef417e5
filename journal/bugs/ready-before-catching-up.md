# Beside a demoted node, an empty node was ready before it had its shards

**Found by** an independent tester (a model), on real processes.

**Symptom.** Node 2 was down and demoted. Node 1 got an empty disk, and `/readyz` succeeded while it had 0 of 10,010 facts. Node 0 then got an empty
disk, and node 2 returned. The shard continued from the log of node 2, and 10,000 acknowledged definitions were NOT_FOUND, with no error.

**Causes.**

1. Readiness exempted every shard that had no leader and a silent host. Beside a demoted node, a shard has no leader *because* the restarted replica has not caught up.
2. A recovering replica lowers its bound to the best log that the voters report, since the only holder of an uncommitted entry may lose its disk. Nothing told such an entry from a committed one.
3. The simulation's operator looked into the replicas before it damaged the next disk, so it never depended on readiness. That check also took a demoted, stopped node as caught up, and stalled seed 10089934.

**Fix.**

- The replica itself says whom it waits for (`PeerWait`). A shard is exempt only if those nodes are silent. A replica that loads, replays, copies, or is known to lack a committed entry is never exempt.
- The layout records the log position of a shard's demotion, in the field that already has the position of its last move. No bound falls below it.
- A position reply names the newest commit that its sender knows of, also from a leader's heartbeat (`KnownCommit`). No bound falls below that either, until a recovery starts an epoch.
- A replica that no log can satisfy reports `no voter has the acknowledged entry N`. The current disk or `--force-members` ends the wait.
- The simulation's operator polls the readiness of a damaged node, and nothing else.

| Option | Why not |
| --- | --- |
| Never lower the bound | One lost disk with an uncommitted entry would stop the group. |
| Let only the replica that heard the commit refuse its vote | The wiped node and the demoted one are a majority without it. |
| Only the commits in replies | A restart of the copying node forgets them. |
| Only the layout's position | Copies from after the demotion have it. |

**Cost.** A demotion logs one layout. A position reply has 16 more bytes at its end, which 0.6.0 ignores, so it needs no feature level.
A node whose replica lacks a committed entry stays unready for as long as that shard has no leader, also if a dead node is the reason.

**The first fix was incomplete,** as a second tester (a model) showed. With no demotion, and after the voter with the entries had restarted too, no reply named a recent commit.
A node on an old copy was ready, and the next replacement lost 204 definitions. A replica that waits for a silent voter is now exempt only if another voter has replied, and none with a
newer log. That also keeps a node unready that merely lagged when its shard stopped. After a power cycle under load, from which one node does not return, that can be most nodes, until `factd node trust-disks`. A node that restarts beside two dead replicas stays unready too.

**What remains.**

- If every process that has heard of a commit restarts, and the old copies have the last demotion, no input shows the loss.
- An old copy is ready if only the dead voter has newer entries. Its input equals that of a current disk, and refusing it would take every node that restarts just after a failure out of service.

**Tests.** `DiskReplacementTest`, with empty and old disks, with a subscriber, beside a dead node and beside a hung disk.
