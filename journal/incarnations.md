# Incarnations

## Problem

The rejoin rule assumes that old state arrives through a restart. A suspended or partitioned process that was replaced has not restarted.
Release 0.5.0 [refused such a process](bugs/replaced-process-votes.md) from a list in each node's memory, and argued that the list needs no disk, because a
restarted node catches up first. That was wrong: it catches up with the log, and not with the list. After an ordinary restart, a node formed a majority with the
replaced process, acknowledged a write on the minority side, and stayed divergent. A tester (a model) reproduced it in 3 of 3 runs.

## The rule

`IncarnationTable` holds it, with no I/O or clock. An incarnation is a generation and a process id, ordered like a Paxos ballot. A node keeps the greatest
one of each node id and drops messages of lesser ones, so the table does not grow with restarts.

| Part | What goes wrong without it |
| --- | --- |
| A replica counts only position replies of peers that have stored its incarnation. | All nodes restart, and nobody remembers the fence. |
| Every message carries its sender's table. A connection sends it only after a change. | A node with an old or empty disk rejoins without the fences. With five voters, A's successor rejoins through B, C and D; E never hears of it, and counts the old A with B, disjoint from the successor with C and D. |
| A round of replies is repeated if the table changed during it. | E counts the old A, and then B, whose reply reports the successor. Raft's own counts need nothing new: those that reply already [end the term](rejoin.md#options-that-failed) of a silent voter. |
| Only a process that has answered at the node's address enters a table. | A copy of a data directory, started on another port, stops the real node. |
| A process raises its generation only before it can have counted. | The replaced process outranks its successor and counts again. |

The first generation is the wall clock, or one more than the stored one. That is only a guess that saves a reconnection. A process with a lower
generation than its predecessor raises it at its first handshake. It exits instead if an earlier peer, which had missed that predecessor, has accepted it;
its next start has the greater generation.

## Options

| Option | Verdict |
| --- | --- |
| Store the list of replaced ids | It grows with every restart, lacks the processes that a node never met, and is lost with the disk. |
| Compare start times | A promise would depend on clocks. |
| A counter on the disk | A clone repeats it. |
| Commit the incarnation to the root log | After a restart of all nodes, nobody may count, so nothing commits. A lagging node would also not know the entry. |
| Add the incarnation to each vote, acknowledgement and barrier reply | SOFAJRaft's messages have no room, and each new message would need it too. |
| Hold a new process's messages until its entry is stored | It needs a queue for each peer, and a slow disk would delay barriers. Only position queries have to wait. |
| **A table in the transport, on every message** | Chosen |

## Cost and limits

- A start of a node costs each other node one small file replacement, and repeats the rounds in flight once.
- A hello and a relayed frame carry 29 bytes for each node. A relayed frame always has the whole table, because a relay may lose earlier frames.
- A restarted replica does not count a peer whose disk hangs.
- Replaced processes that form a majority among themselves cannot be stopped by anyone who does not reach them.
- A machine that is reverted to a snapshot of its memory keeps its incarnation, and needs [another check](bugs/reverted-memory.md).

## Wrong guess

I first made the process id 64 random bits. The proxy that reproduces the fault reads the start time from the hello to tell two processes of one node apart,
which an operator needs too. The id became 44 bits of the clock and 20 random bits.

That made the fence depend on clocks after all: processes with equal ids count as one, and on machines that boot with the same clock time, the ids of one pair in a million collide.
The id now has 128 bits: the clock, and 84 random bits. `IncarnationTableTest.processesThatStartAtTheSameClockTimeHaveDistinctIds` draws 10,000 ids at one clock time.
