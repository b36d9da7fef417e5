# Verification of release 0.5.0

These are the large simulation runs on late builds, whose seeds include recoveries and restores. A seed repeats only on its commit.

| Code | Seeds | Failures, by cause |
| --- | --- | --- |
| `82a267b9` | 30,000 from 91,000,001 | [Two leaders after a forced recovery](bug-forced-abandoned-move.md): 91001322, 91027784 |
| With that fix, and [that of the epoch](bug-unstable-epoch.md) | 25,000 from 91,030,001 | [An alternating cycle](bug-cycle-alternates-for-ever.md): 91041724 |
| With the fix of the cycle | 20,000 from 91,055,001 | A stall of the simulated Raft, whose empty log lacked the members: 91069854 |
| `c717d2de`, with that corrected and the last fix of the epoch | 15,000 from 91,075,001 | None |
| `49457a54`, with the compact write history | 10,000 from 92,000,001 | None |
