# H400: a migration that is bound again reuses a table id, and the workers halt at every start

**Found by** an independent model-run test of schema changes.

**How it showed.** A transaction had `CREATE TABLE IF NOT EXISTS`, a second table and a replaced view. Another session created the first table during the build. The next insert
into the second ended all workers, also at each restart.

**Cause.** The workers had opened both tables for the prepared plan. The next binding gave the second table the id of the first, and the workers kept the keyed table under a
definition without a key.

**Fix.** The session discards a prepared plan whose new tables differ, and `isValidSuccessor` refuses such a catalog. For logs that already have one, `BaseTables` opens the still
empty table again, and adapts its state, also from a checkpoint. A prepared table that had the same key but more columns halted the workers too.

**Attempts.** Rows that 0.2.0 may have stored under the wrong key without halting are not converted. No run produced any.

**Tests.** `PreparedTableTest`, and `RedefinedTableIT` on a directory that build 275f6512 left halted.
