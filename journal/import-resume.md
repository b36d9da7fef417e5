# Resuming an import

**Problem.** An import of millions of records can be interrupted. Writing a record again is not free:
a put always gets a new revision, so it makes every dependent fact stale even if the value is equal.

**Options.**

1. A checkpoint file with the count of acknowledged rows. Not built. It is wrong when the file, the
   options or the cluster change between runs (a wiped cluster would silently miss the first rows),
   needs a writable directory, and cannot serve a pipe.
2. Read each batch, and write only the records that differ. Chosen: it has no state, and a nightly
   import of a mostly unchanged file causes no storm. It costs one `Get` for each 2,000 records.

With option 2, a key that occurs twice in a file would flip between its values on every run, and its
read could race with its own earlier write. So a first pass rejects duplicate keys, and that pass also
means that a file with a bad row writes nothing.

**Figures** (3 million records, three nodes on one 32-core machine with a load average of 20 to 70, one
run each): the check alone 4.7 s; a first import 33 s; a repeated import 15 s; an export 27 s.

**Cases that shaped the code.**

- 2,000 stored values of 1 MiB exceed the size limit of a response, although the new values are small.
  A refused read is split in half.
- A decoder that reports malformed bytes fails on its read-ahead buffer, so it cannot name the line.
  Malformed bytes are instead replaced by an unpaired surrogate, which the row check rejects.
- The usual protection against spreadsheet formulas, a leading apostrophe, does not round-trip a value
  that really starts with one. Export uses the Base64 column instead.
