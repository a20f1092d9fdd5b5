# W410: a transaction with DDL stores NULL in a `NOT NULL` column

**Found by** an independent model-run test of schema changes.

**How it showed.** A block inserted NULL or omitted a column, another session made it `NOT NULL`, and the block wrote again and ran DDL. It committed, and a join matched NULL with
NULL.

**Cause.** Writes that commit with DDL bypass the checks of the ingest stream, and rely on their tables being unchanged. The second write had replaced the definition that was
compared.

**Fix.** That of [L410](L410-ddl-commits-although-writes-abort.md). The commit gets `40001`, and its retry `23502`.

**Attempts.** The generated test also stored such NULLs without DDL, but only because the embedded backend lacked the gateway's `TableUse` check. Both now share it.

**Tests.** `BindingConflictTest.commitsNoDdlWithInsertsThatConcurrentDdlHasWidened`, `RandomInterleavingTest`.
