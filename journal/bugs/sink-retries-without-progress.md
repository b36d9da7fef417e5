# The sink retried without progress, or exited during an outage

**Found by** two independent testers (models).

| Symptom | Cause | Fix | Test in `KafkaSynchronizationTest` |
| --- | --- | --- | --- |
| The standby never took over from a leader that had lost factd. | The election needs only Kafka, and the notice consumer retries without an error. | After six checks in a row without a stream to each shard leader, the instance leaves the group. | `standbyTakesOverFromALeaderThatHasLostFactd` |
| The sink exited while the broker's name did not resolve. | The client reports that as a `ConfigException`. | With `bootstrap.resolve.timeout.ms` it has its own type, and is retried. | `sinkWaitsUntilTheBrokersNameResolves` |
| It retried a refused transaction timeout or timestamp for ever. | Neither was listed as permanent. | Both end it with the cause. | `refusedTransactionTimeoutStopsTheSink`, `refusedTimestampStopsTheSink` |

**Cost.** An outage of factd of over 7 s restarts a synchronization. A misspelled broker name is logged and retried, as a wrong port is.
