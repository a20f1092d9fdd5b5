# R95: a NULL below `NOT (a OR b)` guarded no cast

**Found by** an independent model-run test of [R75](R75-null-conjunct-does-not-guard-scan.md)'s fix, as a lead.

**How it showed.** `WHERE NOT (kind <> 'num' OR value::integer <= 5)` got `22P02` for a row with a NULL `kind`, which PostgreSQL skips.

**Cause.** PostgreSQL moves the negation inward, which yields conjuncts. Here it stayed one conjunct, and `NULL OR error` is the error.

**Fix.** The binder does the same in `WHERE`, `HAVING` and `ON`, for a negation that can fail. No evaluator changes, so logged writes replay as before, and the upgrade rebuilds the views whose plan changes.
A negation that reads an enclosing query stays whole, because its uncorrelated part could otherwise be evaluated for rows that match no outer row. Its NULL operands count as true instead, which discards the errors of the others.

**Cost.** None.

**Tests.** `ScriptTest` with `null-conjuncts.sql`, and `RejectedRowErrorTest.guardsACastByANullInACorrelatedNegation`.

**Check of the latest fix.** An independent model-run test on real clusters found no wrong row and no regression from build 5d6bf181 in random correlated subqueries with negated disjunctions.
