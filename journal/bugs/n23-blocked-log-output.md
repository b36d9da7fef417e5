# N23: full log pipes and one failed node stopped all writes

**Found by.** an independent tester (a model), on real processes.

**Symptom.** With standard error on a full pipe, the loss of one node stopped the other two until the pipes were read.

**Cause.** slf4j-simple writes on the calling thread, and the I/O threads logged the lost connections.

**Fix.** A server replaces `System.err` with `NonBlockingLogStream`: a buffer of 4 MiB and one writing thread. It drops what does not fit, and later logs the count.

**Rejected.** Logback's asynchronous appender would have ended the documented `-Dorg.slf4j.simpleLogger` options.

**Cost.** An exit waits up to 2 s for the buffer. SIGKILL loses the lines that are still in it.

**Test.** `NonBlockingLogStreamTest`.
