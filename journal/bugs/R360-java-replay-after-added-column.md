# R360: a Java producer's replay got `sequence_conflict` after `ADD COLUMN`

**Found by** a history check in which processes replay one source with `createProducer(id, firstSequence)` while columns are added. Each new process
failed at its first repeated transaction, for as long as the originals were kept (10 minutes). A deployment that migrates and then restarts its producers does the same.

**Cause.** A retry is compared by a hash of its encoded changes. JSON inserts omit added columns for that reason ([schema changes](../schema-changes.md)), but the Java client
filled in the defaults of all columns of the definition that it had fetched.

**Fix.** The table's description carries the original column count, and the client omits the later columns as JSON does. An omitted added column that is
`NOT NULL` without a default is now refused by the gateway instead of the client.

**Remaining.** The client still encodes the constant defaults of the original columns, and cannot set a dropped one, so a replay after `SET DEFAULT` or `DROP COLUMN` can conflict.
HTTP parses a retry again under the original's tables, which the gateway cannot do with encoded rows. Leaving all defaults to the workers would fix the first case.

**Test.** `SchemaChangeTest.recognizesAJavaReplayAfterColumnsWereAdded`.
