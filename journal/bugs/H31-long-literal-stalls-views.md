# H31: one UPDATE with a long literal stalled all views

**Found by** an independent model-run test of the fixes in SQL sessions.

**Symptom.** `UPDATE customers SET terms = $1` with 1 MB on 60,000 rows stopped reads, and the next checkpoint stored the text once for each row.

**Cause.** The fix of H8 called every assigned literal cheap and checked it once, so the gateway no longer metered the statement.

**Fix.** A long literal is cheap only in a statement that names one row. Otherwise it is metered, and counts for each row.

**Test.** `WriteLimitsTest.refusesALongLiteralForManyRows`.
