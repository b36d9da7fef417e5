# A leader started a transfer to a node that had just become silent

`ReplicationTest.leaderStartsNoTransferToASilentNode` failed once in CI. The transport found silent peers on one timer of 50 ms, and the Raft host polled it on another. Both start together, so the
second usually fired just after the first. With its phase shifted by 45 ms, the test failed 29 times in 30. In a cluster, an election after a silent failure started up to 50 ms late.

The host now checks its peers after each tick of the transport, and has no thread of its own. One hand-off between threads remains, so the test also waits until the replicas have the report.
A transfer that starts within that hand-off is safe: it times out, and the leader campaigns again.
