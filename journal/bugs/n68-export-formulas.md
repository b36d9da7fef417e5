# N68: a CSV export had cells that a spreadsheet evaluates

**Found by** an independent tester (a model).

**Symptom.** A spreadsheet that splits at semicolons made a formula of `oak;=1+1;brown`.

**Cause.** Only the start of a text was checked.

**Fix.** Text goes to the Base64 column if a formula character follows any delimiter or line break. Base64 that starts with `+` gets the prefix
`base64:`, and hints use JSON escapes.

**Cost.** More values are in Base64. Release 0.4.0 cannot import the prefix.

**Test.** `AmbiguousFileTest.noPartOfAnExportedCellStartsAFormula`.
