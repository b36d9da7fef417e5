# Open: many workers' large results exhaust a small node's direct memory

**Found by** an independent tester (a model), on real processes, in three of three runs.

**Symptom.** One node had 256 MiB each of heap and direct memory, and 140 MB of evidence. 200 workers sent results of 500 KB over links of 2 MB/s. The node hung for seconds at a time, was not ready, and committed nothing for 30 s.
It did not exit. With 20 workers it stayed responsive. It also hung while workers' streams shared the clients' limit of partly received messages.

**Cause, partly confirmed.** A thread dump showed allocations that waited in `Bits.reserveMemory`. By reading, workers' messages are unlimited until 9 MiB are free, which Netty's chunks of 2 MiB overshoot, and the pool keeps its chunks.
The buffers of the 200 connections were not measured apart from the messages.

**State.** No fix has been tried, and there is no test.
