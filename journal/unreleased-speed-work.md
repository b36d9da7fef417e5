# Speed work after 0.4.0 that was not released

## Problem

A series of changes after 0.4.0 mixed speed work with bug fixes. Its test run failed: a client that had seen a recovery got an answer from the
dropped nodes. Independent testing of 0.4.0 then found 95 bugs, many in the code that the series had rewritten.

## Options

| Option | Verdict |
| --- | --- |
| Keep the series, and fix its failing guard | Rejected. Most of its speed targets were missed, its engine was 1,300 lines larger, and a fact still starved under churn. No tester had tried to break its tables or its warm-up on real processes. |
| Keep its finished speed changes only | Rejected. Only one combined diff of 321 files survived, in which they cannot be reverted one by one. |
| **Start from 0.4.0, and redo the bug fixes** | Chosen. The reports of the 95 bugs also describe that code. |

[experiments/speed-work/changes.patch](../experiments/speed-work/changes.patch) is the whole series, and applies to commit `f044397`. It adds the
journal entries with the measurements, among them `repair-scheduling.md`, `resident-memory.md`, `worker-affinity.md`, `storm-failover.md`,
`warm-up.md` and `scale-targets.md`.

## What it measured

These figures are from that series, not from any release.

| Measure | Result |
| --- | --- |
| 400 million facts on 24 servers, one run | Every target was missed. The longest stale time was 209 s. |
| Peak commits a second, three runs | 393,000 to 424,000, against 478,000 to 512,000 for 0.3.0 |
| Longest stale time under 150 churning rates, in a run of 60 s | 61 s |
| Elections without a fault, in a peak run on new 8-core machines | 3 to 74 |
