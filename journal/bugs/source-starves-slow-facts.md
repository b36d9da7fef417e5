# K50: behind the PostgreSQL source, a fact that took over 1 s never committed

**Found by** the developers (models), who had documented it.

**Symptom.** With the source's default settings, a fact of 2 s stayed STALE for as long as its row changed. Behind any other writer, it committed.

**Cause.** The source limited every hold to 1 s, because a longer one could outlast its heartbeat.

**Fix.** `HoldBudget` gives each write the time that the heartbeat has left, less 2 s. The write after a long hold is not held, so that the next hold gets a whole time to live.
The default of 10 s allows holds of 6 to 8 s. For a minute after a hold of 5 s, that default is 20 s, which allows the cluster's longest hold. A configured `heartbeat_ttl_ms` never grows.

| Rejected option | Why |
| --- | --- |
| Renew the heartbeat during a hold | It would exist although factd lacks older commits than its time to live, also a configured one. |
| A default of 48 s, for two holds in a row | Every user would learn of a stopped source five times as late. |
| Send other rows past the held write | Transactions would leave their order. |

**Cost.** While a fact is starved, all rows of its source and `source wait` are delayed by its hold, up to 16 s. `max_hold_ms: 1000` restores the old limit.
In the minute after a hold of 5 s, a source with the default time to live is reported as stopped after 20 s.

**Tests.** `SourceChurnTest` runs facts of 2 s and 11 s behind PostgreSQL, and checks that the heartbeat keeps its version. `HoldBudgetTest`.
