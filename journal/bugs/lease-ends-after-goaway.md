# A long run never committed behind a proxy that limits a connection's age

**Found by** a model, as the limit of an [earlier fix](client-connections.md).

**Symptom.** A proxy sends a GOAWAY, and closes the connection after a grace period. A function that ran for longer lost its lease every time.

**Cause.** A worker's session on a node, and so its leases, ended with the stream that had opened it.

**Options that were rejected** on paper:

| Option | Why not |
| --- | --- |
| Keep the leases for some time after a stream ends | Every crash of a worker would delay its repairs by that time. |
| Give the leases to the newer stream with the same `worker_id` | Every reader sees that id. Leases and read responses in flight on the old stream would be lost, while heartbeats renew them. |
| Detect the GOAWAY in Python | grpcio reports only a channel's state, from a polling thread for each channel, and any other call makes the channel READY again. |

**Fix.** A second stream resumes the session while the first is still open, so the shard leaders see no change, and the session ends as soon as its newest stream does.
It must repeat the hello, which has a random secret, and its token must permit the hello's functions. The node sends `is_moved` as the session's last response on the old stream.
The worker half-closes that stream, and uses the new one only after the status OK, so no message is lost or reordered. The Java SDK moves when its channel starts to drain.
The Python SDK moves every second while a run is older than a second.

**Cost.** Three protocol fields, and one lock for each response. A move delays the worker's requests by a round trip. A Python worker opens one stream a second to each node for which it has a long run.
No throughput was measured.

**Limits.** Nodes refuse a move below feature level 1, and the worker then stays on its stream. A grace period that ends before the move still ends the leases, as when a Python function holds the GIL for all of it.

**A regression.** An independent tester (a model) found that a Python function which held the GIL for 6% of `lease_s` at a time lost its lease three to four times as often, without any proxy.
The worker now starts no move within a second after its timers have paused for 3% of `lease_s`, and a move counts as a heartbeat. Such a function is not protected from a proxy. Of 24 such runs, 20 had been lost against 5 without moves; two comparisons now gave 9 against 3 and 7 against 5, and one of equal builds 11 against 8.

**Still open:** 0.6.0 promised that a `lease_s` above the longest hold suffices, and never kept that for repeated holds. grpcio takes the GIL several times for each message, and each time waits for one hold.
Only a heartbeat without the GIL can keep it. HTTP/2 pings from gRPC's own threads were rejected on paper: a proxy does not forward them, and a process that is stuck with the GIL would keep its unstarted leases for ever.
`test_lease_outlasts_shorter_holds_of_the_gil` is expected to fail.

**Tests.** `test_run_outlasts_the_grace_period_of_a_goaway`, `test_long_run_moves_its_stream_unless_the_timers_pause`, `LeaseAfterReconnectTest`, `ScopedTokenTest.workerResumesNoSessionOfAnotherFunction`.
