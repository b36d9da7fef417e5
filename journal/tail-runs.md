# The tail on 24 servers, change by change

## Questions for separate machines

[The full-size run](time-breakdown.md) takes 36 minutes, which is too long to compare builds. `experiments/time-breakdown/full-traffic-small-data.json` keeps its 24 servers, its storms of 3 million facts,
its writes, workers and lookup rate, with a sixteenth of the data and no faults. One machine cannot run it: the traffic needs about 120 cores, and the tail comes from differences between machines.

1. **What is the servers' kernel time, and why do their threads wait in run queues while a third of the machine is idle?** The first table had only Java samples.
2. **Do the changes that gain on one machine shorten storms on 24, and what is the next limit?** Old and new builds run in turn on the same machines, because the hosts' stolen time differs between clusters.
3. **Where does the time go at full size after the changes?**
