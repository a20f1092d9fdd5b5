# W1100: one `ALTER TABLE` applied its actions in another order than PostgreSQL

**Found by** an independent model-run test of the clients, as a lead. A later one showed it on a cluster, as W1000.

**How it showed.** `ALTER a SET DEFAULT 3, ALTER a DROP DEFAULT` left no default, and `SET DEFAULT 1.5, TYPE numeric` on an integer stored 2. PostgreSQL leaves 3 and 1.5.

**Cause.** Only `DROP COLUMN` was moved ahead. PostgreSQL runs all actions by passes.

**Fix.** `AlterationOrder` has those passes. `ADD c ..., ALTER c DROP DEFAULT`, which PostgreSQL refuses and 0.2.0 accepted, keeps working.

**Tests.** `ScriptTest` with `alteration-order.sql`; `TableRewriteTest.keepsANotNullThatTheSameStatementDrops`.
