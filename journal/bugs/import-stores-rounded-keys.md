# Import stored article numbers that a spreadsheet had rounded

**Found by** an independent tester (a model). The EAN 4006381333931 was saved as `4.00638E+12`. Import stored that key and exited with 0, so the real key kept its old cost.

**Cause.** No check covered scientific notation.

**Fix.** A CSV key with such a number, or parameters that are one, are refused like other unusual keys. The pattern needs one leading digit, a fraction or a signed exponent, and two or three digits in the exponent,
so codes such as `4E12` pass. Values stay as written. An export writes such keys in Base64.

**Cost.** A file with such keys on purpose needs `--unusual-keys store`. A number of over 15 digits whose last digits a spreadsheet has set to zero looks like any other, and is not detected.

**Tests.** `AmbiguousFileTest.roundedKeyIsRefused`, `roundedParametersAreRefused` and `articleCodeIsNotTakenForARoundedNumber`.
