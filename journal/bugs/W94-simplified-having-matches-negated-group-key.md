# W94: A simplified `HAVING` matches a negated group key that the query did not repeat

**Found by** an independent model-run test of the fix of [R118](R118-negated-disjunction-with-group-key-loses-guard.md), which compared random queries on a real cluster with PostgreSQL 18.

**How it shows.** `GROUP BY a, ROLLUP (a IS NOT NULL) HAVING NOT (a IS NULL OR count(*) > (SELECT min(x) FROM u))` omits the subtotal rows. With a constant instead of the subquery, the rows are correct.
With `ROLLUP (a, NOT (a IN (0, 2)))` and `HAVING NOT (a IN (0, 2) OR ...)`, it returns subtotals that PostgreSQL omits, which may have another cause. Build 5d6bf181 also differs from PostgreSQL in both.

**Cause.** From reading the code: `TwoValuedLogic.simplify` distributes the `NOT` before the predicate is compared with the group keys. The resulting `NOT (a IS NULL)` equals the key, which is NULL in a subtotal.

**Fix.** Keys become opaque variables before any rewrite; see [group keys and guards](../group-keys-and-guards.md). Binding revision 4 rebuilds the stored views whose plan changes.

**Tests.** `NegatedGroupKeyTest.keepsTheSubtotalOfANegatedDisjunctionWithASubquery`, which failed before, and `RandomSubqueryTest`.

**Relatives.** An `OR` or `AND` key was matched as the left operand of the same connective, which the fix also ends. The extra subtotals of `ROLLUP (a, NOT (a IN (0, 2)))` are correct: PostgreSQL returns them for the same condition outside the grouped subquery.
