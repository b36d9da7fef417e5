# N92: a node overflowed a worker's stream with its own leases

**Found by** two independent testers (models). With an input of 1 MB, healthy facts became FAILED with "the worker stopped or timed out in 3 attempts".

**Cause.** Each shard could put 16 MiB of leases on a stream, and the stream ended at 128 MiB or at the node's budget. The leader counted
each lease of the ended stream as a crash. While responses were unsent, the node also read no heartbeats.

**Fix.** `Session.Sink.hasRoom` is one limit for all shards of a stream: 1 MiB of unsent responses. Grants and read responses wait for it.
Such a paced stream does not end because of the node's budget, and its requests are read while it sends. A lease drops large values once
they are sent, since a commit needs only their versions.

**Cost.** A paused shard notices room at its next tick (10 ms) or result. A stream still ends at 128 MiB, which needs about 32 shard threads that pass the check at one instant.

**Tests.** `StreamPacingTest`, and `GrpcServerTest.workStreamHasNoRoomButReadsRequestsWhileItsClientDoesNotRead`.
