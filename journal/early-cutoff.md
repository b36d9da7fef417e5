# Early cutoff

## Problem

A rate changes, but a rounded price that is derived from it often does not. Its dependents are stale by their closures, and running their
functions again would give the same values.

## Decision

Each evidence record and fact carries the version at which its value last changed. If no direct input of a stale fact has changed its value since
the fact read it, the shard leader commits the stored value with the new versions, and no worker runs. The comparison is exact. An invalidation or
a new function version always runs the function. `EarlyCutoffTest` asserts which functions run.

## Measurements

`experiments/early-cutoff/run FRACTION --warmup 0.5 --duration 8.5` at commit `fca07da`, three runs each, all listed. No run had a violation.
One rate has 25,000 direct dependents, of which `unchanged_fraction` keep their value, and 275,000 indirect ones. 400 slots repair them, in two storms.
Two clusters ran at once, on 16 vCPUs each (AMD EPYC), and were short of CPU while their JVMs compiled. Times are in ms.

| `unchanged_fraction` | Function runs in both storms | Expected | First recovery | Second recovery | Measured floor of the second | Server CPU, s |
| --- | --- | --- | --- | --- | --- | --- |
| 0 | 456,810, 509,278, 548,495 | 600,000 | 8,799, 7,730, 7,448 | 4,843, 4,482, 4,529 | 3,288, 3,219, 3,534 | 57, 56, 57 |
| 0.5 | 323,681, 323,782, 323,660 | 325,000 | 4,296, 4,293, 4,107 | 2,919, 2,885, 2,812 | 1,781, 1,746, 1,725 | 55, 56, 54 |
| 0.9 | 103,335, 103,732, 104,138 | 105,000 | 2,722, 2,769, 2,713 | 2,058, 1,798, 1,990 | 566, 560, 549 | 50, 49, 51 |
| 1 | 50,364, 50,010, 51,225 | 50,000 | 2,735, 1,808, 2,329 | 1,685, 1,397, 1,318 | 257, 240, 238 | 54, 46, 49 |

At 0 the first storm had not ended when the second began, 4.5 s later. Some facts thus ran once for both, and the first recovery includes the second storm.

- Function runs are within 2.5% of the expected number at 0.5, 0.9 and 1. At 1 a storm runs one function in twelve.
- Recovery falls by a factor of 3, not 12. A fact that is cut off still needs its commit, its log entry and its notice, and the servers' CPU time
  falls by only about a tenth. From 0.9 on the commit rate is the limit, not the workers.
- Skipping those commits was not tried: a fact's record must name the versions for which it is VALID.
