# N64: a file that was rewritten during an import was stored unchecked

**Found by** an independent tester (a model).

**Symptom.** A price was cut from 1299.00 to 12, and 899 missing rows were reported as stored.

**Cause.** The check and the writes each opened the file.

**Fix.** Every input is first copied to a private file, as a pipe's already was. A file whose size or time changes during the copy is refused.

**Cost.** Temporary disk space of the file's size.

**Test.** `InterruptedCommandTest.importStoresTheContentThatItChecked`.
