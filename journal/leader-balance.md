# Leaderships by measured load

## Problem

On 24 servers a storm ended with its slowest leader, after 14 to 63 s against a limit of 3.8 s ([time-breakdown.md](time-breakdown.md)). A server that lost a third of its CPU time to its host was not
degraded, and kept its three shards. One that was degraded gave all of them to its two neighbors on the ring, and got them back 3 s after it had answered pings promptly again, also in a storm.

A run of `experiments/time-breakdown/full-traffic-small-data.json` at `ef6abe49` gave the figures for a cost model:

| Server | Shards | Commits/s in a storm | Its shard threads: running + in the run queue, % |
| --- | --- | --- | --- |
| 1% stolen | 3 | 45,000 | 70 + 15 |
| 4% stolen | 8 | 50,000 | 33 + 35 |
| 20% stolen | 5 | 25,000 | 40 + 38 |
| 50% stolen | 3 | 11,000 | 35 + 35 |

So a server's time grows with its number of shards, and its rate is about the square of the CPU share that it keeps.

## Design

Each node reports its backlogs and its *loss*, the share of its CPU time that others take (`SpeedEstimator`). The root leader divides the weight of each node's leaderships by its capacity,
searches for chains of transfers that lower the highest quotient (`LeaderPlanner`), and lists them in its heartbeats. No plan is logged or inherited: each starts from the actual leaders.
[The architecture](../docs/architecture.md#placement) has the rules. The degradation of a node stays, for faults of its network and disk.

| Measure of speed | Verdict |
| --- | --- |
| CPU time over wall time of the shard threads | **My first plan, and wrong.** The table shows a healthy server with eight shards and one with half stolen at the same ratio. Each transfer would change the plan. |
| Stolen time alone | It does not depend on the node's load, but misses a neighbor on the same kernel. |
| The time of other processes | It counts a harmless neighbor on a large machine. |
| **The stolen share, or the smaller of the other two** | Chosen. It does not show a slow processor, so `LagPenalties` also remembers which nodes fell behind in recent storms. |

Nodes with the same host name and cores never unload each other. Their figures differ only by noise, and a transfer frees nothing. So an evenly saturated machine has no additional election.
A CPU quota or SIGSTOP leaves the machine idle, and is no loss by this measure. Pings and the lag cover those.

## Options, in a model

A throwaway model replayed the stolen time of that run, in steps of 0.25 s: 24 nodes, storms every 15 s, 0.5 to 1 s for a transfer, and a hidden speed factor for each node. These are its means, **not measurements**.

| Policy, on the ring | Storm, s | Transfers in four storms |
| --- | --- | --- |
| None | over 44 | 0 |
| Transfers only while no shard has a backlog | over 44: the backlog never ends | 9 |
| By counts of leaderships | 11.7 | 76 |
| A shard also weighs its backlog | 8.8 | 150 |
| The same, with the backlog predicted a second ahead | 9.0 | 140 |

| Layout, with backlogs as weights | Pairs of nodes that share a shard | Storm, s | Three servers at half |
| --- | --- | --- | --- |
| **The ring, unchanged** | 48 | 8.8 | 6.6 |
| The ring, with each node's shards on both sides of it | 48 | 8.9 | 6.6 |
| Two rings | 96 | 8.3 | 6.2 |
| Six distinct peers for each node's shards | 168 | 8.3 | 6.2 |

**I expected the wider layouts to matter more.** With chains they gain 6%, and six shards for each node gained 8% for 70% more transfers. They would double or triple the pairs of failures that stop a shard, and the peers of each node's
Raft traffic, where packets are the largest cost. None was built. The ring's limit remains: two slow nodes three positions apart leave five shards on a node between them.

## Results

**One machine.** `experiments/leader-balance/steal_time.py` gives each of six nodes one core, and takes half of one node's core. There are four storms of 120,000 facts, 12 s apart.
Both builds are `ef6abe49`, the second with only the first change (`0aefe276`: loss, backlogs and chains). They ran alternately beside other jobs, and no run had a violation.

| Run | Without balancing: storms, s | Elections | With balancing: storms, s | Elections |
| --- | --- | --- | --- | --- |
| 1 | 65.0; 53.0; 41.0; 28.6 | 2 | 9.4; 4.9; 4.2; 3.2 | 12 |
| 2 | 15.6; 5.8; 7.2; 7.2 | 7 | 9.9; 6.2; 5.1; 4.9 | 14 |
| 3 | 57.4; 45.7; 33.7; 21.7 | 2 | 7.0; 9.9; 5.4; 3.9 | 13 |

An earlier build gave the slow node a shard back, because one shard at a quarter of the capacity costs as much as four elsewhere. Its first storms took 31 and 19 s. A node below 60% of the mean capacity now gets none.

With all changes (`fa23aada`, single runs on a busier host), the storms took 11.9, 8.3, 9.2 and 3.8 s with 7 elections. Without a slow node they took 9.0, 6.4, 6.5 and 6.9 s, with no election.

**24 servers,** with the small data set. These are single runs on hosts that differ, and the builds contain other changes too.

| Build | Stolen, % | Storms, s | Elections |
| --- | --- | --- | --- |
| `ef6abe49` | 15 | 12.2; 11.7; 14.2; 14.7 | 37 |
| `8b5f0906`, with the first change | 19, and three servers above 50 | 11.1; 8.7; 10.4; 9.1 | 169 |
| `c1fc3a85`, with the same planner and cheaper repairs | 7 | 4.9; 4.4; 4.8; 4.6 | 58 |

The planner's log of the second run showed three things that the model lacked.

1. **A transfer in a storm costs about 1.5 s,** not 0.5 s, and the moved shards were the last to finish. The links of a chain delayed shards that had been on time. Now a shard with a backlog moves only if it lags by more than that.
2. **The same nodes lagged in every storm.** Node 20 had a slow processor. It and nodes 17 and 21 also had their barriers relayed by nodes 8, 5 and 9, which lost 25 to 65%. The lag is now remembered, and a node avoids a slow relay.
3. **The root leader lost 40% throughout,** which limited all writes. That role now moves too.

These three changes have tests, but no measurement of their own: one machine has no relays, and its storms are too small for a lag.

**At full size,** one run at `83e7bd25` had all changes and 9% stolen. By the backlog, storms took about 5 s, and 7 s with a zone lost. Two slow servers led no shard for most of the run.
Healthy nodes made 205 transfers in 240 s, most of them between storms. Without the zone and those two, no server led more than 7 shards until a further one gave up its own. There, a shard has often only one replica that can lead.

## What is left

- A shard has one thread and moves as a whole, so three shards a node balance in steps of a third. A host that becomes slow in a storm costs its detection, about 3 s, and a transfer.
- With 19% stolen, the mean server had about two thirds of its capacity, so even a perfect balance would have needed about 7 s at that build's cost of a repair.
- A slow root voter still forwards the root log to its share of the learners.
- Transfers remain frequent, because the hosts' load changes within 10 to 20 s. Their effect on the latency of lookups that need a leader was not isolated.
