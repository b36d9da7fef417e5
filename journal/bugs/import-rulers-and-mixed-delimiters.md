# Import stored rulers, and split rows with another delimiter inside a number

**Found by** a developer (a model), who confirmed a model's lead on a real node.

**Symptom.** `---,---` became the record `---`. Below `key,value`, the row `b;2,5` became the key `b;2` with the value `5`. Both imports exited with 0.

**Cause.** Both are valid CSV records, and no check covered them.

**Fix.** Import refuses both, and names the line. A row is a ruler only if all its filled cells are, and `--total-rows` skips or stores it. A semicolon counts as a delimiter only if the
comma splits a number in every row whose key has one, the resulting keys do not repeat, and the first such row has no quotes. `--allow-uneven-rows` accepts the file.
An unedited export is exempt from both checks.

**Rejected.** Skipping rulers without an option, which would lose a record such as `===,===`. Refusing every key with a semicolon, as in `cpu;host=2`.

**Cost.** A correct file whose keys with a semicolon all look like `b;2,5` needs the option. `b;Oak, brown` is still the key `b;Oak`, since nothing distinguishes it from one.
Such a row also disables the check for the others, as an independent tester (a model) showed. Otherwise correct files with keys such as `b;2` and `c;red` would be refused.
That tester also found units, exponents, U+2212 and Markdown's `:-:`, which the patterns now cover. [A later fix](import-splits-texts-and-merges-rows.md) refuses `b;Oak, brown`.

**Tests.** `AmbiguousFileTest.rulerIsNoRecord` and `refusesARowWithASemicolonAsItsDelimiter`.
