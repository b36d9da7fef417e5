# Many workers that read a large value exhausted the heap

**Found by** an independent tester (a model).

**Symptom.** 200 workers read one record of 1 MB. A node with a heap of 256 MiB exited within 4 s.

**Cause.** Each lease and read response has its own copy of the value, and senders paused only at 1 MiB for each stream.

**Fix.** `ResponseBudget` counts the exact bytes that the streams of workers and consumers have not passed to gRPC. Above a sixteenth of the heap, a stream takes a response only if gRPC would accept it at once,
and only while less than another sixteenth waits for the connections' threads. Pausing all streams was simpler, but 16 clients that do not read would then stop all repairs.
A second tester showed that one response for each flush slowed a healthy worker's reads about 200 times beside such clients, so a stream may now have 16 KiB.

**Cost.** Up to four atomic additions for each response, which was not timed. A paused shard notices capacity within 10 ms.

**Still open.** gRPC buffers about 2 MiB off the heap for each stream. 300 workers on links of 300 KB/s stopped a node with 140 MB of evidence and 256 MiB of direct memory.
gRPC reports only whether a stream's buffer exceeds a threshold, and a node-wide pause would also need to disconnect the clients that do not read. That was not built.

**Tests.** `PacedStreamsTest`. Its `grpcBuffersOfAllStreamsStayWithinTheLimitOfTheNode` is expected to fail.
