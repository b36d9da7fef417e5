# Import split a text at its comma, merged rows that looked like a text, and stored short rulers

**Found by** independent testers (models).

**Symptom.** Each of these exited with 0 below `key,value`. `c;Oak, brown` became the key `c;Oak`, and disabled the check for `b;2,5`. `b|2,5` became the key `b|2`.
`lamp,"Aurora` and `tv, Monitor 27"` became one record. In a Markdown table, `|:-|-:|` became the key `:-`.

**Cause.** The delimiter check knew only semicolons and numbers, and took every row that it did not recognize for proof that the file was correct.
The quote check took a space after the last comma for proof of a text. A ruler needed a cell of three characters.

**Fix.** A row now shows another delimiter, disproves it, or shows nothing. A space after the delimiter, which the header lacks, marks a split text. Vertical bars, and commas below a header with semicolons, are checked too.
A quoted value is refused if its last line begins with a possible key and has a second sign of a row: a size in inches, other such lines, or the header's spacing.
Any Markdown ruler directly below a header with vertical bars counts as a ruler.

**Rejected.** Refusing every key with another delimiter, or every text whose last line has one comma. That refuses `en|title,Hello` and postal addresses, as every CSV library writes them.

**What another tester (a model) found.** The first version accepted `b;2,5,new`, took the house number of an address beside a numeric key for inches, and refused files of keys such as `DE|2024`.
A vertical bar in every key now counts as text.

**What remains.** `c;Oak,brown` alone has the form of `en;title,Hello`, and `lamp,"Aurora` above `tv, Monitor"` has that of an address. Both are read as RFC 4180 says.

**Cost.** A correct file with one of the signs needs `--allow-uneven-rows` or `--quotes strict`. A file is read twice for as long as its keys leave a delimiter in doubt.

**The guesses were later removed.** A third round of testing stored `c;Oak,brown`, `b;12,-` and two merged rows with exit status 0. Each round had added a sign, and each sign left
a remainder, because both readings are valid CSV. So the option that was rejected above is now the rule: an unquoted key with another delimiter needs `--allow-delimiters-in-keys`, and a cell
with a line break and the delimiter needs `--quotes strict`. That deleted ten regular expressions. The cost is one option for a correct file with keys such as `DE|2024`, or with postal addresses.

**Tests.** In `AmbiguousFileTest`: `refusesSemicolonRowsBesideOneWhoseTextHasAComma`, `refusesARowThatIsSplitInsideItsValue`, `refusesStrayQuotationMarksAroundRowsThatLookLikeAText` and `shortMarkdownRulerIsNoRecord`.
