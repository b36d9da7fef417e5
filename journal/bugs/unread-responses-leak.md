# gRPC kept the unread responses of a lost connection

**Found by** a model, from a ByteBuf leak that `GrpcServerTest` once logged.

**Symptom.** With Netty's paranoid detection, that test logged 53 leaks, all on the threads of its own clients.

**Cause.** When a connection closes, grpc-java keeps a call's unread responses, and does not close the call, until they are requested. A
cancellation no longer reaches it: a first attempt that only cancelled the calls logged 63 leaks. One test also waited for such a call to close, and timed out once.

**Fix.** The test drains its calls, and watches the connection's state. It then logged no leak. By reading, a paused Java consumer and the relay could
lose one flow control window in the same way, so they drain a call that they cancel.

**Cost.** Such a call parses up to 8 MiB of responses that it discards.

**Test.** None shows the leak in the consumer or the relay. Run `GrpcServerTest` with `-Dio.netty.leakDetection.level=paranoid` for the test's own.
