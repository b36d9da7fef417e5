# Membership and placement

## Problem

Nodes join, leave and die while lookups run. Three things must agree: the layout in the root log, the voters of each
Raft group, and the replicas on each disk. They change at different times, and any node may act on an old layout,
because a restart replays the log.

## Design

The layout is the intent, and everything else follows it.

| Step | Who | Condition |
| --- | --- | --- |
| Log a target for a shard | Root leader, from `LayoutPlanner`, a pure function | The previous layout is stable |
| Open a replica | Every node in the replicas or a target | A barrier has completed since its start |
| Add a voter, then remove one | Shard leader | It read the target after a barrier and a leadership check |
| Log replicas = target | Root leader | The shard leader reports that it reached this target's generation |
| Delete the replica | The other nodes | They have that layout |

Root voters change in the layout first, one at a time, and Raft follows. The next change waits for Raft.

## Options

These were decided by reasoning about failure cases; only the chosen one was built.

| Question | Rejected | Why | Chosen |
| --- | --- | --- | --- |
| How does a node join? | It calls a seed node | It needs an admin token or an unauthenticated path, and a seed that outlives it | `node add` makes the cluster connect to it. It answers a heartbeat with generation 0, and gets the layout. |
| When is a move complete? | A heartbeat shows the target's voters | After a move is redirected back, an old heartbeat shows the same voters, and the only current copy but one is deleted | The report names the target's generation. Nodes of abandoned targets keep their replicas until then. |
| May an id return? | Yes | A delayed request or an old disk could revive it | Never. The layout lists former ids; their messages are dropped and answered with the layout. |
| Is a dead node removed? | Automatically | A long repair would cost the node its identity | Only its replicas and its vote move, after 10 minutes. A node's timers restart while it is in a minority. |
| How are replicas assigned? | Rendezvous hashing | With about 12 replicas a node it is uneven, and it ignores which nodes are ready | Greedy single moves. From 3 to 4 nodes with 12 shards it makes 9 moves, the minimum. |

## Deadlocks found while designing

Both appear only when all nodes restart after the founders have gone. `MembershipTest` does that.

- The addresses of the voters are in the root log, which is applied only once the voters are connected. Each node now keeps a
  copy of the layout in a file. It is a hint: no replica is opened or deleted from it, unless it says that the node was removed.
- An entry is stable when a majority of the voters *of its time* has it. In a replay those are gone, so nothing became stable.
  Each layout entry, and one entry after it, now carries a revision that was stable when it was appended.

## Bugs found by the simulation

- **Seed 1842 lost a committed entry.** A group went from voters {1,2,3,4} to {1,2,4}; nodes 1 and 4 committed that. Node 1 returned
  with an old disk and surveyed {1,2,3,4}, where the replies of 2 and 3 suffice. It then elected 3, which overwrote the entry.
  The first guess was a gap in the rejoin rule. Requiring a majority of the others would close it, but a restart during the
  replacement of a dead voter would then wait for that voter for ever. The real cause was the simulated log, which changed voters
  in one step. SOFAJRaft commits a joint configuration on a majority of the old voters first, so the survey sees the change. The simulated
  log now does the same, and `Rejoin` states the requirement.
- **The simulation hung at 10 nodes**, in its own partition fault: a loop continued with probability 0.1 for each node.

## An outgoing voter with the longest log

In seed 11593629 node 2 began to remove node 0 from a shard. Node 0 won a term in the joint configuration, committed it, appended the
configuration without itself, and stepped down before node 2 had that entry. Node 2 still needed its vote and had the shorter log, and
node 0 no longer campaigned. `VoterChangeTest` shows the same stall for the root group, and for three and five replicas while one and two of
the new voters are down. With two replicas, the new voters alone are a majority of the old ones.

| Option | Verdict |
| --- | --- |
| The removed voter campaigns until its removal commits | Surveys ask only voters, so it could count a vote that a wiped voter has forgotten. SOFAJRaft also refuses it in `preVote` and `electSelf`. |
| An outgoing voter does not campaign in the joint configuration | It can still have the longest log, if the leader crashes before its own write. |
| **The removed voter votes for any log that has the joint entry** | Chosen. Its removal proves that entry committed, and with it a candidate needs a majority of the new voters too. |

## Results

The graph of `fulwood-small.json` (2.5 million facts) at 6,000 lookups a second, with a storm during each change. Other jobs
shared the 32 cores, so the times are upper bounds; the cost of a move on a quiet machine has not been measured.

| Load average | Add a fourth node | Remove the root leader's node | Refused lookups | Violations |
| --- | --- | --- | --- | --- |
| 23 to 99 | 16.4 s | 8.7 s | 0 | 0 |
| About 150 | 33.4 s, overlapping the removal | 11.2 s | 0 | 0 |

Seeds 1 to 24,000 of the simulation pass, 8,000 of them with membership changes. Three runs of `factd verify` with
`add_node`, `remove_node` and overlapping node faults checked 2.2 million operations with no violation.

## Known gaps

- If every founding node starts with `--nodes` and an empty disk, and hears from no current member first, they found a second
  cluster. Members ignore removed ids, but a client that still has those addresses does not. Starting with `--address` rules it out.
- Balance counts replicas, not their size or load. Preferred leaders move only between the replicas of one shard. Leaderships [follow the load](leader-balance.md).
- The shard and replica counts are fixed at founding.
