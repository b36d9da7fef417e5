# The source missed changes of a column's type, and an export made expiring records permanent

**Types.** `ALTER TYPE ... RENAME VALUE`, `ADD ATTRIBUTE` and `DROP ATTRIBUTE` change the text of stored values, but no row and no column. The evidence kept the old text, and its facts stayed VALID.
The schema's hash now covers the `xmin` of each enum label and composite attribute that a mapped column reaches through domains, arrays and ranges.

Comparing only the text of the old labels would spare `ADD VALUE` its snapshot. But the stream decodes with the catalog of its time, so a label that was added and renamed, or renamed twice,
while the source was stopped would arrive with a text that no longer exists. Types such as `regclass` print the names of arbitrary objects, and are refused.

**Export.** A record with a time to live was exported without it, so its dependents stayed VALID after an import, with no feed. An export now omits and counts such records. A column with the deadline was
rejected: it would change the header of every CSV export, and make an expiry depend on wall clocks.

Tests: `PostgresSourceTest.changeOfATypeCausesASnapshot`, `labelOfAKeyThatWasRenamedTwiceDuringAStopLeavesNoOtherRecord`, `CommandsTest.exportOmitsRecordsThatExpire`.
