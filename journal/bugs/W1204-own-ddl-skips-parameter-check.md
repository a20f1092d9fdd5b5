# W1204: a block's own DDL turned off the check of a parameter's type

**Found by** an independent model-run test of the SQL fixes. It was a rest of [W1103](W1103-parameter-keeps-type-across-ddl.md).

**How it showed.** After `Parse`, another session changed a `date` column to `timestamp`, and the block created a table. The insert then stored midnight.

**Cause.** The check was skipped with any own DDL, since that may change a type without an error, as in PostgreSQL.

**Fix.** A changed type is accepted only if the committed catalog, on which the block's DDL is based, still has the prepared one.

**Test.** `ConcurrentColumnChangeTest.refusesSuchAParameterAfterOwnDdlToo`.
