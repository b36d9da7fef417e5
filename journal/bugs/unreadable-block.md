# One unreadable block stopped a node at every start

**Found by** a review (a model), and shown by an independent tester (a model) with injected read errors.

**Symptom.** The node exited with "Input/output error", and named no file. With wrong bytes in the same block, the replica rejoined.

**Cause.** Only a wrong checksum counted as damage.

**Fix.** A failed read of a file that has opened is damage, and names the file and the offset. That covers snapshots, segments, the term, the layout, the incarnations and the identity.
A failed open is not, because a missing permission or descriptor says nothing about the data. A segment is read once before it is mapped, because a mapping reports the error as a signal.

**Cost.** A start copies each log once more from the page cache. A read error that would have passed costs a copy of the replica, and its files stay in `damaged/`.

**Tests.** `ReadErrorTest`, `LayoutFileTest.copyIsUsedIfTheFirstFileIsUnreadable`.
