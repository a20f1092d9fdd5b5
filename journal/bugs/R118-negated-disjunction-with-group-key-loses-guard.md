# R118: a negated disjunction with a group key does not guard its subquery

**Found by** an independent model-run test of the fix of R116, which compared running clusters with PostgreSQL 18.

**How it shows.** `GROUP BY a, a NOT IN (1, 2) HAVING NOT (a NOT IN (1, 2) OR EXISTS (SELECT FROM u WHERE x > 6 / a))` gets `22012` for the group with `a = 0`.
PostgreSQL and build 5d6bf181 return rows, and a materialized view of that build is in error after the upgrade. With column keys, the rows are correct.

**Cause.** Probably, from reading the code: `RowSource.splitOutsideKeys` splits only an `AND`, so a negated `OR` that contains a key stays one conjunct, and its operand without a subquery is not applied first.

**Fix.** `TwoValuedLogic.simplify` also runs on a conjunct with a negated key, and keeps only that key whole.

**Test.** `HavingGuardTest.guardsTheNegatedDisjunctionWithANegatedKey`.

**Check.** An independent model-run test saw the view return its rows after an upgrade from build 5d6bf181, and found no regression from that build in 4,954 random grouped queries compared with PostgreSQL 18.
