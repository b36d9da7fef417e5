# Writes that repeat a value

## Problem

A feed that republished an unchanged rate made all its dependents stale.

## Decision

An unconditional put compares its value with the published record, and keeps the version if they are equal. The comparison is part of applying the entry, so
it is ordered with all other writes. An entry names its format, so entries of 0.3.0 replay by the old rule.

A response has one `version`, which clients pass to compare-and-set, but the records of one write can now have different versions.

| Option | Assessment |
| --- | --- |
| A version for each key in the response | The retry history would have to store them all, and existing clients would fail their conditions. |
| A condition holds for any revision from the record's version on | An overwritten write's revision lies in that range when the last write of its entry restores the old value. Its compare-and-set would then replace a value that it never read. |
| **A condition also holds for the revision that last wrote the record** | Chosen. Every condition that held in 0.3.0 still holds. The row stores that revision only when it differs from the version. |

The first two were rejected by reasoning, and not built.

## Wrong guess

The simulation's oracle first treated "absent before and after a revision" as no change. A put and a delete in one revision leave a new
tombstone, so dependents are rightly committed again.
