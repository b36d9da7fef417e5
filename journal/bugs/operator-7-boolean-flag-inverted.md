# `--insecure` turned the option off if the configuration file had it

**Found by** an independent tester (a model).

**Symptom.** The node refused to start. By reading, `--enable-fault-injection` did the same.

**Cause.** picocli sets a boolean flag to the opposite of its default, and the file supplies that default.

**Fix.** Both flags have the fallback value `true`. The recovery flags accept no default.

**Cost.** None.

**Test.** `ServerOptionsTest.aBooleanFlagIsTrueWhateverItsDefault`.
