# N60: a line break in a column name shifted the columns of an import

**Found by** an independent tester (a model).

**Symptom.** `80.00 = 5` was stored for `C-1 = 80.00`, with exit status 0.

**Cause.** The header was sought among physical lines, so the second half of a wrapped header passed for all of it.

**Fix.** A candidate is the CSV record that starts on a line, and no line inside a quoted cell is one. Parsing the whole file as records was rejected,
because a title may have a stray quotation mark.

**Cost.** None for a valid file.

**Test.** `AmbiguousFileTest.readsWrappedHeadersAndTitles`.
