# Concurrent large writes used up the direct memory

**Found by** a model, while it fixed R19. One connection sent 150 writes of 8 MB at once to a node with 400 MiB of direct memory. The node could allocate no further buffer, and closed the
connection with 134 writes unanswered. An allocation of a table at that moment would have stopped it.

**Cause.** HTTP/2 interleaves calls, and gRPC buffers each request until it is complete. The node counted only complete requests.

**Fix.** `UploadLimiter` refuses a large unary call while 64 MiB of requests have arrived in part. The SDKs retry that refusal.

**Complete requests.** Eighty clients that each sent writes of 7 MB on a stream ended a node with a heap of 512 MiB, because 256 MiB of unfinished requests were admitted
on any heap. The limit is now an eighth of the heap (`HeapBudgetTest.unfinishedWritesTakeAnEighthOfTheHeap`), so a node with under 2 GiB refuses a burst sooner.

**Left.** A stream has one incomplete message, which is not counted. Neither is a call that this node only relays. With 80 such clients and 400 MiB of direct memory, a relay closed
connections and went on. It would stop if a table needed memory at that moment, which was not seen.

**Cost.** A burst of large unary requests is refused in part, and sent again.

**Test.** `GrpcServerTest.refusesLargeWritesWhileTooManyHaveArrivedInPart`.
