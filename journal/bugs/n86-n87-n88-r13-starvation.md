# N86 to N88 and R13: facts that never committed under churn

**Found by** independent testers (models), and R13 by the project's overload runs. With 50 writes a second, no commit came for a total of
2,000 quotes (N86), a new fact behind an input with 50 records (N87), or a fact whose 2,000 rates changed in turn (N88).

**Cause.** A hold belonged to one key that had just changed, and its length came from an estimate of one chain. A commit needs its whole
closure unchanged for as long as all its stale inputs take.

**Fix.** `StarvedTasks` acts on what has happened, and estimates nothing. A task that keeps missing first gets priority. If it still
misses, its leader reports every key of its closure, segments and the last known closures of its inputs included. `ClosureHolds` holds the
writes to those keys until the task commits, or until one deadline. The estimate of chains is deleted.

**Failed attempt.** The first version held the closure as soon as a task had missed three times. In a plain backlog of 400 facts, hundreds
of tasks wait for one input, so writes were held for 5 s (`CoalescingTest.backlogHoldsWritesForAtMostOneSecond`). Priority for a few at a time separates
the two cases: a fact that is only queued then finishes within one window.

That version did not fix R13's many rates. In virtual time (50 rates, 3,000 costs, 30,000 quotes, 40 slots, a pass of 12 s), some quote had no
commit in the 90 s of churn, as in 0.4.0. The slots went to costs that other shards requested again in every window. Holding for tasks that miss for 5 s
without a turn changed nothing by itself, because the oldest quotes never left the queue, and so never missed. With a change counting as a miss after 20 s in the queue, the
longest stale time is 49 s, in runs of 90 s and of 180 s.

**Option not taken.** Holding all writes needs no closure, but would delay writers that have nothing to do with the fact. It remains for closures above 262,144 keys.

**Cost.** Writes to a starved fact's closure wait for its repair: up to 2.2 s in the case of N86, where the total now commits 11 times a minute. In the overload above, their p99 rose from 1 s to 12 s. On real processes with 165,000 facts and a badly overloaded machine, the oldest repair stayed below 75 s, but many writes reached the client's timeout of 20 s. A chain of
more than 1 s loses about 3 s for each commit, because it must be seen to starve each time; its writes are held for less time in return.

## A repair of more than 16 s

No fix exists while the writes go on. P3 forbids a commit whose closure changed during its computation, and P2 forbids acknowledging a
write without making it visible. So a fact that needs T can commit only if no write to its closure is acknowledged for T. Holds end at 16 s
because clients time out at 20 s. Such a fact is now reported as `TOO_SLOW` after 50 s, stops holding writes, and commits when they pause. The same applies
if `max_hold_ms`, a hold policy or the limit of 32 MiB of held writes ends the holds early.

**Tests.** `StarvationTest`, which bounds the time between two commits of every fact.
One of its tests draws random graphs with fan-in and wide closures; in 20 seeds, the longest time was 8.1 s. The random seeds of the simulation have no such bound, since their faults and writes last only 1 to 6 s.
