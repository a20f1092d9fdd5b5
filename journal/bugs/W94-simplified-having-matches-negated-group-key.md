# W94: A simplified `HAVING` matches a negated group key that the query did not repeat

**Found by** an independent model-run test of the fix of [R118](R118-negated-disjunction-with-group-key-loses-guard.md), which compared random queries on a real cluster with PostgreSQL 18.

**How it shows.** `GROUP BY a, ROLLUP (a IS NOT NULL) HAVING NOT (a IS NULL OR count(*) > (SELECT min(x) FROM u))` omits the subtotal rows. With a constant instead of the subquery, the rows are correct.
With `ROLLUP (a, NOT (a IN (0, 2)))` and `HAVING NOT (a IN (0, 2) OR ...)`, it returns subtotals that PostgreSQL omits, which may have another cause. Build 5d6bf181 also differs from PostgreSQL in both.

**Cause.** From reading the code: `TwoValuedLogic.simplify` distributes the `NOT` before the predicate is compared with the group keys. The resulting `NOT (a IS NULL)` equals the key, which is NULL in a subtotal.

**Not fixed.** No fix has been attempted. Group keys could be resolved before the simplification.

**Test.** `NegatedGroupKeyTest.keepsTheSubtotalOfANegatedDisjunctionWithASubquery` is an expected failure.

**Similar differences, not reduced.** The same comparison saw extra subtotals for `ROLLUP (a, NOT (a IN (0, 2)))` with `HAVING NOT (a IN (0, 2) OR subquery)`, and other rows under
`ROLLUP` or `CUBE` for an `OR` key with `EXISTS` that is repeated as the left operand of another `OR`. Build 5d6bf181 also differs from PostgreSQL 18 there.
