# W22: a portal lost rows after a write in its pipeline

**Found by** an independent model-run test of SQL transactions.

**Symptom.** A suspended portal that continued directly after an `INSERT` delivered 4,035 of 5,000 rows, with no error.

**Cause.** The rows filled the buffer while the write's tag was still open. The buffer took an open tag for a failed write, and dropped what followed.

**Fix.** The writes are resolved before a portal continues, and a flush with an open tag is now an internal error instead of a loss.

The same deferral ran messages that PostgreSQL skips after a failed write. A simple query no longer ends the skipping. `StatementUndoLog` undoes
a skipped Parse, a skipped Close, and the removal of the unnamed statement by a skipped Parse or query. Resolving the writes before each such message
would have been simpler, but costs a read for each statement of an ordinary pipeline and makes it conflict (R7). A second Execute of a write gets `55000`
instead of its tag.

**Cost.** A pipeline retains up to 16 MB of replaced statements, which are reserved; beyond that its writes are resolved early.

**Test.** `MessageOrderTest`.
