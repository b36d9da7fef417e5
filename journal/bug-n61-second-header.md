# N61: a second header became a record

**Found by** an independent tester (a model).

**Symptom.** In two concatenated files, the rows below the second header stored the cost as the price.

**Cause.** A header was recognized only with the same cell count and the same names.

**Fix.** A row is a header if it has the required names, or if its key cell repeats the key column's name. With `--value-column`, so does its value
cell. It is skipped if only trailing empty cells differ, and refused otherwise.

**Cost.** A CSV record whose key is the key column's name is refused. An export writes such a key in Base64.

**Test.** `AmbiguousFileTest.refusesASecondHeaderWithOtherColumns` and `skipsASecondHeaderWithTheSameColumns`.
