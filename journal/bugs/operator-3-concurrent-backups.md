# operator-3: a failing `backup create` deleted another run's backup

**Found by** an independent tester (a model), on real processes.

**Symptom.** One run retried with an empty directory. A second run wrote and verified a backup there. The first then timed out, and deleted those files.

**Cause.** A run checked that the directory was empty, but left no trace in it until its first download.

**Fix.** A run creates the file `in-progress` exclusively, and deletes it at its end. A file lock would also end with a killed process, but a killed
run leaves captures behind anyway, and backups often go to network file systems.

**Cost.** After a run is killed, its directory must be deleted even if it has no capture.

**Test.** `BackupFilesTest.secondBackupIsRefusedWhileTheFirstHasTheDirectory`.
