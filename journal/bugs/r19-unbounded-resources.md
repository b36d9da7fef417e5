# R19: three resources had no bound

**Found by** a model's review of the code.

| Bug | Fix | Test |
| --- | --- | --- |
| An abandoned HTTP lookup waited until its `wait_ms` ended. | It ends with its connection. A client that closes only its sending side looks the same, so this applies only with `wait_ms`. | `ConnectionLimitsTest.abandonedHttpLookupStopsWaiting` |
| Each of 4,096 streams of a connection could buffer 8 MiB of requests while the node did not read it. | `WindowLimiter` closes the connection above 128 MiB. Resetting one stream from outside gRPC would not end its call. | `GrpcServerTest.closesAConnectionWhoseStreamsBufferTooManyUnreadRequests` |
| A replaced off-heap table stayed until a collection that nothing caused. | `MemoryMonitor` requests one when the direct memory outside the live tables has grown by 1/64 of its limit, at most every 2 s. Freeing at once is unsafe, because other threads read without locks. | `MemoryMonitorTest.replacedTableIsFreedWithoutPressureOnTheHeap` |

**Cost.** An HTTP client that closes its sending side loses a waiting lookup. A closed connection ends all its calls. A node runs more full collections while its tables grow.
