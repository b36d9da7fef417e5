# Preparing `fulwood-10x-live.json`

## Questions for separate machines

1. **Does the new Raft lose an acknowledged write when the power fails?** SIGKILL keeps the page cache, so no run on one machine can find a missing sync.
   Three servers of 2 cores and one client are the smallest set.
2. **Does a server of 8 cores, 32 GiB of memory and 32 GiB of disk carry its share of the target?** That is 51 million replicas, 40 million records and all
   102,000 writes a second. Six such servers need 192 GiB and 48 cores, which one machine does not have.
3. **Can one root leader feed 24 servers with 100,000 writes a second, and survive a zone?** The limit is the machines' links and round trips, and 24 JVMs overload one machine.
   A small graph on 24 servers of 4 cores shows it. The leader then lacked CPU time, so a last run gives the five voters the 8 cores of the target.
4. **What do the servers of `fulwood-fleet.json` achieve when its 600 clients do not share their cores?**

## Power loss

`machine-faults.json` ran at `4627add6` on three servers of 2 cores with `--snapshot-log-bytes 1048576`. Each server lost power once by itself, the root leader first. Then all three
lost it together four times, the last three with their disks limited to 600 operations a second, so that more writes were unsynced. The run converged, with 4,342,020 operations checked and no violation.
These servers were overloaded throughout, so the run says nothing about speed.

## What the benchmark lacked

Found by reading, before any large run.

| Problem | Change |
| --- | --- |
| Faults on other machines were skipped. Injected from outside, they gave no gaps, no `rejoin_ms` and no notice time outside faults, and a killed worker could not rejoin. | Agents with four fixed actions: `bench join` and `bench node`. |
| Every write went to every checker partition: 24.5 million writes, 80 times. That is about 70 GB from the coordinator, and gigabytes of heap in each worker. | A record that only leaf facts read goes to their partition alone. The first write of each revision still goes to all, because it bounds what a later read may return. |
| The report sorted all writes once for each storm. | Only a graph with `switch_on` needs that. |
| Each revision was announced to 14 processes. | At most 200 a second are. |
