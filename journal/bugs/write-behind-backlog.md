# A rare write waited behind another client's backlog

**Found by** the runs on 24 servers (K59), where a storm's write took 8.4 s or timed out.

**Cause.** All clients of a node shared one queue and one refusal rule, and the root leader had one more queue for all nodes.

**Fix.** Both queues serve the clients in turn. A client with little in flight passes the node's window, and only a client with a backlog is refused. See [root-thread.md](../root-thread.md).

**Cost.** Writes without a `WriteId`, such as those over HTTP, still count as one client of their node.

**Tests.** `OverloadIsolationTest.singleWriteOvertakesTheBacklogOfAnotherClient`, `RequestQueueTest`, and `RootLeaderTest.writeOvertakesTheBacklogOfAnotherClientWhichKeepsItsOrder`.
