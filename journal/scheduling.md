# Scheduling

## Problem

Repairs must run inputs first, serve waiting lookups first, and not queue a small change behind a storm.

## Decision

Each changed key has a lane, ordered by the depth stored in each record, and lanes take turns. A task's inputs
are read only when a worker has capacity, so most are VALID by then and need no watch.

## What failed

**Running ahead.** When all eight rates changed, or 180,000 records at once, peak commits fell to 134,000 a second.
Dependents are found in hash order, so deep tasks started before their inputs were queued. A watch only moved an
input to the head of its own lane, one of thousands. The waits timed out after 1 s, the tasks ran, were parked and
sent cycle probes. In the profile, timers and watch messages took more than two thirds of the shard threads.

Three changes went in together: tasks that others wait for go ahead of all lanes; a lane that is still being filled
starts only its lowest depth; and the number of waiting tasks is bounded. With the prefetch of
[staleness-detection.md](staleness-detection.md) and another collector, the same run reached 216,000 a second, and
the backlog of the write phase drained in about 14 s instead of 45.

**Visiting every lane on each tick** for the repair report took 12% of the shard threads under a backlog. A report
now covers the 128 keys that changed last.

## Left

Under churn a lane goes by depth, so each window first repairs all inputs again, and little is left for the facts
that depend on them. Ordering the deepest facts by their first input, the same on every shard, would let one window
finish whole families. It was not built.

## The reserved turn never found a worker

A test of "one lease in eight is reserved" counted 0 repairs of other facts during 210 repairs with waiting lookups, where
30 were expected. Awaited tasks fill a worker to twice its capacity, and the reserved turn asked for a worker below its
capacity. It also counted polls that returned nothing. The turn now uses the capacity of awaited tasks while any is
queued, and `PriorityTest` requires 25 to 35. Its cost for the latency of waiting lookups was not measured.
