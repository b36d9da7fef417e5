# A backup could fill a node's disk, which stopped the node

**Found by** an independent tester (a model), by reading.

**Symptom.** On a file system with less room than the backup's scratch file needs, the backup failed, and a node that was taking writes exited during one of the attempts.

**Cause.** The scratch file grew until the disk was full. A log write at that moment failed, which is fatal.

**Fix.** The backup fails, and deletes the file, as soon as less space is free than the file takes, or than 256 MiB. It also checks while it sends the file.

**Cost.** A backup needs up to 256 MiB more free space. Two more system calls for each block that it writes or sends.

**Test.** `ScratchFileTest`.
