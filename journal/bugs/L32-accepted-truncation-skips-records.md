# L32: `ACCEPT GAP` skipped records that were written after a truncation

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** A broker lost five applied records, and producers wrote ten more before the operator accepted the gap. The first five never applied.

**Cause.** The position was clamped to the end offset at the time of the acceptance.

**Fix.** The source resumes at the end offset that the error has named; see [L27](L27-harmless-gap-hides-loss.md). Records that were written before
the source found the gap are still skipped up to that offset, which the error says.

**Cost.** None beyond L27's.

**Test.** `AcceptedGapTest.readsTheRecordsThatAreWrittenAfterTheErrorHasNamedATruncation`.
