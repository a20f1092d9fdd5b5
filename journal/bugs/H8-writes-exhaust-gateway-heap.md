# H8: guarded updates, failed inserts and COPY samples ended the gateway

**Found by** an independent model-run test of SQL transactions.

**Symptom.** A gateway ran out of heap after 900 guarded updates of 1 MB in one pipeline, after 34,000 inserts that failed in their first row, and
with 24 concurrent `COPY` statements of long rows.

**Cause.** Three kinds of memory were in no account: the constants of rules, the pooled values of a row that never became a change, and COPY's first
16 records with its buffer for one row.

**Fix.** The segment builder counts rules, with the fix of H7. The end of a transaction always sweeps the pool. The sample ends after 64 KiB, and the
row buffer and the open changes are reserved as they grow.

A batch of 40 MB was then still refused, because a long literal made its statement count as expensive, and the gateway had to keep and evaluate
all of it. An assigned literal now counts as cheap if its statement names one row. That alone moved the crash: the 900 MB now reached
the workers, which cached 256 evaluators and merged 4,096 changes whatever their rules' size. Both are now bounded by bytes too.

**Cost.** A file of long rows has fewer rows from which to detect its layout.

**Test.** `WriteLimitsTest.freesTheValuesOfAnInsertThatFailsInItsFirstRow`, `commitsGuardedUpdatesOfLongLiteralsBeyondTheMemoryForPredictions`, `CopyMemoryTest`, `LargeRulesIT`.
