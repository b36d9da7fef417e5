# N61: a second header became a record

**Found by** an independent tester (a model).

**Symptom.** In two concatenated files, the rows below the second header stored the cost as the price.

**Cause.** A header was recognized only with the same cell count and the same names.

**Fix.** A row is a header if it has the required names, or if its key cell repeats the key column's name. With `--value-column`, so does its value
cell. It is skipped if only trailing empty cells differ, and refused otherwise.

**Cost.** A CSV record whose key is the key column's name is refused. An export writes such a key in Base64.

**Test.** `AmbiguousFileTest.refusesASecondHeaderWithOtherColumns` and `skipsASecondHeaderWithTheSameColumns`.

**What a second tester (a model) found.** `Article,Cost,Price` below `SKU,Price,Cost` still stored the cost, because one name had to be in its old
column. Two of the header's names, or a selected name, now count in any column. A record with the key `Key` could not be imported at all, so
`--allow-header-names` settles it.

The new checks had also refused some exports of 0.4.0. `ExportDetector` now recognizes an unedited export by writing its records again, and only the
check of keys applies to it (`uneditedExportOfAnEarlierReleaseImportsWithoutOptions`).
