# Behind a load balancer, a Java client never left an isolated node on a slow link

**Found by** an independent tester (a model) that read [the fix for slow downloads](slow-download.md), and then shown on real processes.

**Symptom.** The client's node was cut off from its peers, and its responses took 1.2 s. All 400 calls failed, and the client opened no new connection.

**Cause.** A poll that took over 1 s counted as congestion, and restarted the isolation timeout.

**Fix.** If the node seems isolated for the whole timeout despite late polls, the client sends one probe with a long deadline, and reconnects if the
node refuses it. Congestion can delay a probe, but causes no refusal.

**Cost.** In this case the client leaves the node 2 s and a round trip later than on a fast link.

**Tests.** `PortForwardTest.nodeThatRefusesProbesIsLeftAlthoughItsPollsAreLate`.
