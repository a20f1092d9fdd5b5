# H40: an expensive predicate hides rows that begin to match

**Found by** an independent model-run test of the fix of H18.

**How it showed.** An `UPDATE` with an expensive assignment and `WHERE lower(status) = 'open'` passed `max_write_work` and stopped all reads for 30 s, because a
concurrent transaction made its rows match between the check and the commit.

**Cause.** Under an expensive predicate the `InputMeter` counted every row in full, whether it matched or not, so the count did not change. Likewise, one statement's many rows
hid the growth of another's, and a `CASE` with a text condition counted all its branches.

**Fix.** Each statement's predicate and assignments have their own counter, and each counter may double by itself. A scan counts a batch for the predicate, evaluates that within the limit,
and then counts the matching rows for the assignments. A `CASE` whose results are large has its conditions evaluated.

**Cost.** The commit conditions and the votes carry up to 2,049 counters instead of one; statements that are 1,024 apart share theirs. A statement whose matches have just doubled is
submitted again, as under a plain predicate.

**Test.** `WriteLimitsTest.metersAgainAStatementThatAConcurrentTextMakesExpensive`.
