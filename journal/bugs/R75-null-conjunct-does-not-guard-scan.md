# R75: a NULL conjunct guarded a cast only in views

**Found by** an independent model-run test of SQL on real clusters.

**How it showed.** `WHERE kind = 'num' AND value::integer > 5` got `22P02` for a row with a NULL `kind` in a query, `UPDATE`, `DELETE` or `ON CONFLICT`. PostgreSQL and a view skip that row.

**Cause.** Only the dataflow's operators treated a NULL conjunct as false. Scans, feed filters and the rules of writes evaluated a plain `AND`.

**Fix.** Scans and feed filters now do the same. For writes the gateway rewrites the predicate before it is logged, so earlier logs replay with their outcomes.

**Cost.** A conjunction that can fail has two more nodes for each conjunct.

**Test.** `ScriptTest` with `null-conjuncts.sql`.
