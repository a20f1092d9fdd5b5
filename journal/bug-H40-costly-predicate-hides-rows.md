# H40: an expensive predicate hides rows that begin to match

**Found by** an independent model-run test of the fix of H18.

**How it showed.** An `UPDATE` with an expensive assignment and `WHERE lower(status) = 'open'` passed `max_write_work` and stopped all reads for 30 s, because a
concurrent transaction made its rows match between the check and the commit.

**Cause.** Under an expensive predicate the `InputMeter` counts every row in full, whether it matches or not, so the count does not change.

**Not fixed, and not attempted.** The predicate and the assignments need separate counts, and the second needs the predicate's results before a batch is evaluated.

**Test.** `WriteLimitsTest.refusesAStatementWhoseExpensivePredicateBeginsToMatch`, an expected failure.
