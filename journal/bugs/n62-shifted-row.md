# N62: a row with one cell too many stored another cell as the price

**Found by** an independent tester (a model).

**Symptom.** An unquoted `1,299.00` before an empty last column stored the price 1.

**Cause.** Empty surplus cells, and missing ones, were accepted without a comparison.

**Fix.** `CsvShapeChecker` requires one cell count, unless no cell can have moved to another column. Requiring the header's count of every row was
simpler, but would have refused `key,value` files with a trailing delimiter, and definitions that omit their parameters. `--allow-uneven-rows` settles
it.

**Cost.** Uneven files with ignored columns need that option.

**Test.** `AmbiguousFileTest.refusesARowWhoseCellsMayHaveShifted` and `acceptsUnevenRowsThatCannotHaveShifted`.
