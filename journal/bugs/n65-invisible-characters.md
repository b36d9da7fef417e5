# N65: a key with an invisible character became a second record

**Found by** an independent tester (a model).

**Symptom.** `chair` kept its old price beside a second key with a no-break space.

**Cause.** Only ASCII-like white space was trimmed, and only CSV files without a `key_base64` column had any check of keys.

**Fix.** In every format, a key or function name is refused if it starts or ends with a separator, control or format character, contains a zero-width
one, or is not in NFC. Trimming was rejected, because the stored key may really have that character. `--unusual-keys` settles it, and an export writes
such a key in Base64.

**Cost.** An older export with such keys needs `--unusual-keys store`.

**Test.** `AmbiguousFileTest.refusesAnUnusualKeyInEveryFormat` and `exportOfAmbiguousTextImportsUnchanged`.

**What a second tester (a model) found.** A no-break space or a direction mark inside a key still made a second record, and a padded `#N/A` was
stored. Both are refused now.
