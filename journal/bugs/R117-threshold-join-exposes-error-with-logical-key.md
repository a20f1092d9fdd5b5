# R117: a threshold join exposes an error in a HAVING with a logical group key

**Found by** an independent model-run test of the fix of R116, which compared running clusters with PostgreSQL 18.

**How it shows.** `GROUP BY a, a BETWEEN 0 AND 5 HAVING count(*) > (SELECT min(x) FROM u) AND a BETWEEN 0 AND 5 AND count(*) < (SELECT sum(x + 6 / a) FROM u)` gets `22012` for a group that the first condition rejects.
PostgreSQL and build 5d6bf181 return rows, and a materialized view of that build is in error after the upgrade. With column keys, both builds report the error, which the documented evaluation order allows.

**Cause.** From reading the code: since the fix of R116, `RowSource.filter` tries threshold joins also if a key is an `AND` or `OR`. Their `domainSource` includes the groups that other conjuncts with subqueries reject.
Before, all conjuncts formed one filter, in which a false operand hid the error.

**Fix.** With a key that is an `AND` or `OR`, the conjuncts with subqueries form one filter again.

**Test.** `HavingGuardTest.hidesTheErrorOfAThresholdWithAConjunctionKey`.

**Check.** An independent model-run test saw the view return its rows after an upgrade from build 5d6bf181, and found no regression from that build in 4,954 random grouped queries compared with PostgreSQL 18.
