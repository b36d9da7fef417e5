# K85: a blocked standard error dropped audit lines

**Found by** a model, by reading the log stream.

**Cause.** Audit lines were ordinary log lines, which a full buffer drops so that no event loop blocks.

**Fix.** A node refuses an administrative change with `OVERLOADED` if the request's line does not fit. The line of its outcome may exceed the buffer; the admitted calls bound that.

**Cost and limits.** Such a node also refuses a source's guards and the changes of subscriptions. Lines that still wait in the buffer are lost if the process is killed.

**Test.** `BlockedAuditLogTest`.
