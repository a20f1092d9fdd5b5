# W22: a portal lost rows after a write in its pipeline

**Found by** an independent model-run test of SQL transactions.

**Symptom.** A suspended portal that continued directly after an `INSERT` delivered 4,035 of 5,000 rows, with no error.

**Cause.** The rows filled the buffer while the write's tag was still open. The buffer took an open tag for a failed write, and dropped what followed.

**Fix.** The writes are resolved before a portal continues, and a flush with an open tag is now an internal error instead of a loss.

The same deferral ran messages that PostgreSQL skips after a failed write. A simple query no longer ends the skipping, and a skipped Parse is undone.
A skipped Close still takes effect, and a skipped unnamed Parse still removes the earlier unnamed statement; a later use of either gets `26000`. A
second Execute of a write gets `55000` instead of its tag.

**Test.** `MessageOrderTest`.
