# `factd verify` failed by itself

**Found by** an independent tester (a model), in [the check of 0.6.0](../verification-0.6.0.md#the-failed-runs).

## A false `P3_COMMIT`

**Cause.** Linux sends SIGCONT to a process group that is orphaned while a member is stopped, as when its shell exits. The paused worker then renewed its leases, but the history had the whole pause.
A resumed node could likewise have caused a false `P6_REJOIN`.

**Fix.** A pause constrains the checker only if `/proc` shows that the process is still stopped at its end. That also replaces the rule for a worker that restarts during its pause.

**Not chosen.** A session for each child would prevent this one signal, but not that of `fg`, and a kill of the process group would leave paused children behind.

**Cost.** A pause that ends early is not checked. A system without `/proc` behaves as before.

**Tests.** `BenchCommandTest.pauseThatAnotherSendersSigcontEndsIsNotRecorded` and `JavaProcessTest.processIsNotStoppedAfterAnotherSendersSigcont`.

## Five nodes on 2 cores: open

Seed 2 took 73 s to start and load, and its first node fault came 58 s later. The run was stopped after 160 s, before any timeout, with over 50 runnable threads.
The nodes had used 217 s of CPU time, 58 s of it to compile. Their compiler threads had waited 1,526 s for a core, and their shard threads 872 s. So the run lacks CPU time.

`-XX:TieredStopAtLevel=1` about halves a run's CPU time, by the note in `release_check.py`. Selecting it when the cores are no more than the nodes halved the start of the nodes, from 28 to 14 s. That run was stopped after 39 s with over 24 runnable threads, so it is not shown to suffice, and is not in the code.
