# No option let import read a file with headings of two cells

**Found by** an independent tester (a model), with a tariff table whose headings have a level and a description. The error was "code is empty".

**Cause.** Only a row with a single cell counted as a heading.

**Fix.** So does every row with text that has no key, value or function. A row with a value and no key is still refused, and the error says what to do. There is no cost.

**Test.** `AmbiguousFileTest.sectionHeadingOfSeveralCellsIsSkippedWithAnOption`.
