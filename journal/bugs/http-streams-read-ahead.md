# Paused HTTP notice streams exhausted the heap

**Found by** an independent tester (a model).

**Symptom.** About 50 streams with large backlogs, whose readers had stopped, ended a node with a heap of 1 GiB.

**Cause.** Each stream is a consumer of the Java SDK inside the node. It read ahead 8 MiB, plus 16 responses and a flow control window of 8 MiB for each node.

**Fix.** One client option sets all three, and the gateway uses 256 KiB. A cap on the streams by heap size would have refused streams with small notices too.

**Cost.** The option `withReceiveBufferBytes`. An HTTP stream gets less throughput from a distant leader. That was not measured.

**Test.** `ConnectionLimitsTest.unreadNoticeStreamsLeaveTheBacklogInTheOutbox`.
