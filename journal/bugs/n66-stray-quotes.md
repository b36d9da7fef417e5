# N66: two stray quotation marks merged rows

**Found by** an independent tester (a model).

**Symptom.** A chair got a monitor's price, and two records were missing.

**Cause.** The file is also valid quoted CSV.

**Fix.** A quoted cell is refused if its lines would each have the row's cell count. `--quotes none` and `--quotes strict` settle it. In a
comma-separated file of two columns, any text with a comma in its last line has that form, so only ditto marks count there.

**Cost.** A valid cell of that form needs `--quotes strict`.

**Test.** `AmbiguousFileTest.refusesStrayQuotationMarksThatMergeRows`.

**What a second tester (a model) found.** A short row, a section title between the marks, or marks in the key column still merged rows. Only the first
and last lines are compared now, and in a tab-separated file any quoted cell with a tab and a line break is refused.

**What a third tester (a model) found.** The exemption for two columns let `key,value` files with two stray marks import as one record. It now applies only if
a space follows the comma of the last line, and that line shares no prefix of three characters with the key. Such rows as `tv, Monitor 27"` after `lamp, "Aurora` cannot be told
from an address, and still merge. So do rows after an unclosed value that has a comma. A fourth tester (a model) found that valid JSON was now refused,
so a cell with an escaped quotation mark is exempt again. The test is `AmbiguousFileTest.refusesStrayQuotationMarksInTheValuesOfTwoColumns`.
