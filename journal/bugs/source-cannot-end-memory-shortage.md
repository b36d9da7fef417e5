# The source could not end a memory shortage

**Found by** an independent tester (a model), on real processes.

**Symptom.** A `TRUNCATE` and reload with other keys never ended if both sets of rows did not fit together. A source that had filled the nodes retried one insert for ever, although later transactions deleted nearly all rows.

**Cause.** A reload deleted the old rows last, and the stream cannot skip a refused transaction. No other client may delete the source's records.

**Fix.** When a reload's write is refused for memory, `PrefixReload` deletes the rows that it has not yet reloaded, and repeats the write for 30 s. After a lasting refusal, `ShortageCheck` counts the rows, and starts a snapshot if the tables have 5% fewer than factd. The status shows the refusal.

**Failed attempt.** That snapshot at first rewrote the stored rows, as others do. A new version enlarges a record, and the full node ran out of memory. It now deletes them.
A reload that did not fit at first also started that snapshot. A tester (a model) showed that one refused `TRUNCATE` then deleted all other tables' records. Now only the count starts it.

**Option not taken.** A snapshot after every refusal would keep all readers STALE throughout a shortage that other clients have caused.

**Cost.** The readers of rows that are deleted early run again. The counts take up to a tenth of the time during a shortage. A smaller decrease, or shorter values, need `--snapshot`.
Other clients can take the memory that early deletes free, and the reload then waits until the shortage ends.

**Test.** `SourceShortageTest`.
