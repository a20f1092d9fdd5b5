# R884: a join on `OR` failed by an alternative whose key is NULL

**Found by** an independent model-run test of the fix of [R405](R405-join-rewrites-raise-hidden-errors.md), which caused it.

**How it showed.** A view that was healthy in 0.2.0 reported `22012` for a pair that one alternative rejects, and for which the other is `NULL AND 1 / 0 > 0`.

**Cause.** Each branch evaluates the whole disjunction, in which a NULL hides no error. In 0.2.0 each alternative was a filter, in which it does.

**Fix.** Within the disjunction, each alternative that can fail treats a NULL conjunct as false.

**Test.** `DisjunctiveJoinErrorTest`.
