# R29: an awaited write failed once its block's first query was a minute old

**Found by** an independent model-run test of the fixes in SQL sessions.

**Symptom.** `BEGIN; SELECT ...`, and 65 s later any awaited `UPDATE`, got `57P03`.

**Cause.** The fix of W10 also reads the write's rows at the snapshot of the queries. It tolerated a compacted timestamp, but a gateway reports that
as `UNAVAILABLE`.

**Fix.** Any failure of that second read only marks the rows as newer than the queries, which fails a later query and nothing else.

**Test.** `RowConflictTest.writesAfterTheSnapshotOfItsQueryHasBecomeUnreadable`.
