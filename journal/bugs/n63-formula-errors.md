# N63: most formula errors replaced the stored price

**Found by** an independent tester (a model).

**Symptom.** `#SPILL!`, `#NV` and ten others were stored, and so were translated totals.

**Cause.** Both were closed lists, and only the value was checked.

**Fix.** `CellPatterns` recognizes an error by its form, in every imported column, also below an export's header. A total's label may begin with its
word.

**Cost.** A value such as `#SALE`, and a key such as `Total Quartz`, need an option. A colour such as `#FFF` does not.

**Test.** `AmbiguousFileTest.refusesAFormulaErrorInAnyImportedColumn`, `refusesTotalLabels` and `storesTextThatOnlyResemblesAnErrorOrATotal`.
