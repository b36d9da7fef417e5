# A parallel build downloaded an empty JAR file

**Found by** a developer (a model).

**Symptom.** CI failed with "zip file is empty" for a test dependency, on a machine whose local Maven repository
lacked it. Four other builds were downloading at the same time.

**Cause.** This matches a known race of Maven 3.8 (MNG-7545, MRESOLVER-25): concurrent downloads of one artifact share a `.part` file,
and the one that waits can store an empty file. The modules of one `-T` build can race too. It did not repeat in 22 tries of a small project, so the cause is inferred.

**Fix.** `.mvn/maven.config` turns resumable downloads off, which gives each download its own temporary file.

**Cost.** An interrupted download starts again.

**Test.** None, because the failure did not repeat.
