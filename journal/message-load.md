# The message load

## Problem

Between storms, each of six servers sent 10,000 to 15,000 packets a second. Every node polled every root voter, the root leader sent every entry to every node twice,
and every node sent its heartbeat to all others. Pacing by the node count turned that load into latency.

## Designs, in virtual time

The command is in [docs/scaling.md](../docs/scaling.md). Each cell is the messages a second of the mean and of the busiest node, without Raft's and without route probes.

| Design | 6 nodes | 48 | 150 | 500 | Lookup and write p99 at 48, ms |
| --- | --- | --- | --- | --- | --- |
| Before | 2,571 / 4,940 | 1,518 / 11,974 | 2,123 / 20,139 | | 12.5, 35 |
| Gossip and health pings | 2,683 / 5,061 | 1,208 / 11,664 | | | 12.5, 35 |
| All changes but the fastest majority | 1,983 / 3,395 | 1,328 / 8,153 | | | 17.6, 10.3 |
| All changes but the relays | | 1,634 / 20,369 | 1,652 / 55,478 | | 11.6, 10.4 |
| **All changes** | 1,353 / 2,960 | 1,125 / 7,128 | 990 / 6,746 | 949 / 6,819 | 17.9, 10.5 |

- **Gossip** replaces 10 heartbeats a second for each peer with 80 in all. A fanout of 4 failed its unit test: with 100 nodes, some node went five rounds without news of another,
  which is close to the timeout of ten. The bytes still grow with the node count.
- **The fastest majority** saves a third of the messages on six nodes. The earlier attempt ([barrier.md](barrier.md)) let one slow voter delay a round. Now a round that takes twice
  the usual time is followed by one to all voters, and a leadership check prefers nodes that the round asks anyway.
- **One push for each entry, and self-clocking**, together save a quarter on six nodes. The leader sent every node the entry, got an acknowledgement, and sent the stable revision. Now only voters
  acknowledge, and the others get the entry once it is stable. A round or an entry starts when the previous one is done, or after 3 ms. At 150 nodes, the write p99 fell from 99 to 11 ms.
- **Relays** bound the busiest node, and cost 6 to 8 ms of lookup p99 for each level. Without them, self-clocking overloads the voters. They ignore zones.

## On separate machines

`workloads/separate-machines.json`, between storms, one run each on the same machines. The newer build also has a new repair engine and lookup path.

| | 6 servers, 0.3.0 | 6 servers | 24 servers, 0.3.0 | 24 servers |
| --- | --- | --- | --- | --- |
| Packets/s of a server | 10,800-15,500 | 5,200-8,100 | 7,900-24,900 | 4,000-10,100 |
| of which data to peers | 5,500-9,700 | 3,600-5,600 | | |
| of which bare TCP acknowledgements to peers | 2,900-3,700 | 730-1,030 | | |
| Busy cores, with the tunnel | 2.8-3.5 | 2.8-3.3 | mean 2.8 | mean 2.4 |
| Lookup p50, p99, ms | 10.3, 25 | 8.2, 17 | 14.1, 38 | 11.5, 27 |
| Write p50, p99, ms | 10.9, 32 | 11.7, 24 | 40, 70 | 26, 50 |

- **Shared connections.** Each node sent only on connections that it had opened, so no reply could carry the TCP acknowledgement of its request. Both nodes now use the connections of the lower id.
  The row of acknowledgements shows the effect together with that of fewer messages.
- **Batches for learners** (`LearnerBatcher`) apply only to the 24 servers, and were not measured alone.

**The wrong guess was that CPU time would follow the packets.** On six servers it did not fall, and the target of 1.3 cores is missed. A server spends about 0.4 cores in its shard
loops, 0.4 on client connections, 0.4 on peer connections, 0.4 in Raft's log, group and apply threads, 0.2 in the node loop, and 1.2 outside the process. The barrier is only in the
node loop's share, which fell from 0.28. Most of the rest probably belongs to the 7,000 repairs a second, which are spread over many small log entries.

## Not built

- **One replication path for evidence.** Raft remains the durable path, and the feed the fast one for entries below 16 KiB. Larger entries now travel only through Raft, unless it fails.
  Taking the learners out of Raft would remove the leader's copies of large entries, but a restarted node would download all evidence, and a learner could no longer replace lost voters.
- **One Raft heartbeat for all groups of a pair of nodes.** Heartbeats and their responses are about 60 of a node's thousands of messages a second.
