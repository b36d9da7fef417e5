# Batching, hedging and prefetch in the SDKs

[sdk-calls.md](sdk-calls.md) describes what has replaced the sweep, the three retry mechanisms and the absent hedge budget.

## Problem

Users make single-key calls and write functions of a few milliseconds. The targets are 3 million lookups a second, a gap
under 50 ms when a node fails, and storms within 1.1 times the compute floor. A gRPC call for each lookup or lease cannot
meet them, and neither can a timer for each call.

## Method

`experiments/sdk-throughput/` has the programs. After `bin/factd --version` has built the project, with JDK 25:

```sh
export CLASSPATH="/tmp/sdk-classes:cli/target/factd-cli.jar:cli/target/lib/*"
javac -d /tmp/sdk-classes experiments/sdk-throughput/*.java
java -XX:+UseZGC StubNode &                  # prints ENDPOINT
java -XX:+UseZGC SdkLoad ENDPOINT worker 640 3800
java -XX:+UseZGC ClusterLoad /tmp/sdk-data storm peak latency faults
```

`StubNode` has no state, so it shows the SDK's own limit. `ClusterLoad` starts three real nodes and runs ten workers of 40 slots
in one JVM, on 300,000 facts of one level. The machine has 32 cores and was shared, so each figure has its load average.
Figures are single runs unless several are listed.

## Decisions

**One I/O thread owns everything.** Callers push lookups on an intrusive stack with one compare-and-set. The thread sends whatever
it finds, so an idle client adds no delay and a busy one sends large batches. One 2 ms timer checks progress, and a 20 ms sweep
checks deadlines. Several threads with shared state were not built: a second client gives the same scaling with no locks.

| Against the stub, load average 5 to 8 | Rate | Cores |
| --- | --- | --- |
| Lookups, 1 client, 1 calling thread | 1,601,000/s | 2.4 |
| Lookups, 1 client, 8 calling threads | 1,085,000/s | 4.7 |
| Lookups, 3 clients, 2 calling threads each | 2,596,000/s | 4.7 |
| Notices, 1 consumer | 3,957,000/s | 1.2 |
| Results, 40 slots, no compute | 511,000/s | 2.4 |

Eight calling threads are slower than one. They contend on the stack and keep eight times as many calls in flight; which of the
two costs more was not profiled.

**Judge the node, not the request.** A per-request hedge timer would duplicate every lookup that waits for a repair. A ping would
miss a node that is cut off from its peers, because that node still answers clients. So a silent node gets an evidence read, which
needs a barrier and nothing else. Writes and bulk definitions move only after 100 ms and 1 s of unresponsiveness, because they are
expensive to repeat.

| Fault at 60,000 lookups/s, load average about 60, each node in turn | Longest gap in VALID answers | Slowest write |
| --- | --- | --- |
| Pause | 22.5, 18.4, 29.4 ms | 1,028 and 1,185 ms for the root leader |
| Partition | 6.4, 25.4, 9.4 ms | 1,020 ms for the root leader |
| Kill | 12.1, 35.0, 28.6 ms | 245 and 490 ms for the root leader |

No call failed. The client uses one node, so not every run hit it. A worry was that false suspicions would multiply an overload.
With saturating clients at load average 240, 4 to 6% of attempts were repeats, so there is no hedge budget.

That measurement missed lookups that wait. Each change of a node's health sent them again, and the nodes kept every copy for the
whole wait and forwarded it to the leader each second. `OutboxTest` found this at load average 200: with 2,000 waiting keys of
1 KB, repairs stopped after 172 commits, and the leader's shard thread spent its time in `receiveLookup` until the wait ended. A
lookup now has at most one outstanding attempt on each node.

**Replace the channel to reconnect.** gRPC's backoff grows from 1 s to 120 s. A new channel every 100 ms avoids it, and the same
step ends a half-open connection after three topology polls time out. One timeout would not do: a paused worker would close its own
stream when it resumes, and its late commit would never reach the expiry check.

## The worker's queue: a wrong guess

The first queue had one lock, and woke one slot at a time, so that short functions would run on few threads. It kept 39.9 of 40
slots busy, which hid its fault. With 640 slots, threads queued on the lock itself.

| 640 slots, stub, load average 8 to 19 | Busy slots at 3.8 ms | Results/s at 3.8 ms | Results/s with no compute |
| --- | --- | --- | --- |
| One lock | 398, 417, 406, 433 | 102,000 to 111,000 | 484,000 |
| Lock-free queues and a semaphore (chosen) | 634, 631, 636 | 160,000 to 162,000 | 313,000 |

The semaphore wakes more threads for empty functions, but stays at twice the target of 150,000 a second.

## Capacity

The protocol has one capacity for all shards, and the worker aims at one lease for each slot plus 20 ms of work. Dividing by the
count of recently active shards looks right, but a trickle on one shard would raise the capacity to the whole target, and the next storm
would get twelve times that. So the busiest shard gets its share of the target, and at most twice what it used in the last 10 ms.

| Storm with a mean of 3.8 ms, real nodes | Time / floor | Attempts not accepted |
| --- | --- | --- |
| Load average about 30, right after a storm with no compute | 3.51 / 3.05 s | 18,187 |
| The next two storms | 3.26 / 3.02 s, 3.06 / 2.99 s | 0, 0 |
| With the change below, load average about 60 | 9.28 / 3.39 s, 6.26 / 3.30 s, 5.17 / 3.17 s | 83, 27, 0 |
| The same, load average 60 to 80 | 4.92 / 3.21 s, 4.28 / 3.16 s, 3.38 / 3.07 s | 0, 0, 0 |

The first row showed a second wrong guess: an idle worker kept the prefetch of its last, fast function, took far too many leases and
released them. An idle worker now offers at most six leases a slot, and doubles from there. The times of the last two rows are those of
a machine with twice as many runnable threads as cores; only their last column compares with the first row.

## Lookups on real nodes

At 60,000 a second and load average about 30, three windows of 4 s had p50 0.63, 0.60 and 0.51 ms, and p99 2.65, 15.76 and 1.51 ms.
Three saturating client processes reached 620,000 and 2,125,000 a second in all, in two runs at load average 60 to 80.
Neither target was shown on this machine.
A minimum interval between lookup messages, which would trade latency for server CPU, was not tried.

## A refusal reported as an unknown outcome

A manual `factd put` with two of three nodes killed ended as an unknown outcome, although no attempt had reached a leader. The
surviving node refuses after 2 s, the client retried at once, and so an attempt was nearly always in flight at the deadline. The client
now withholds a retry to the same node, or to an unhealthy one, if the last refusal took more than half the remaining time.
