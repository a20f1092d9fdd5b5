# W830: a bounded read preceded the session's own DDL

**Found by** an independent model-run test of the clients.

**How it showed.** After `CREATE OR REPLACE VIEW` had returned, a bounded read that included a lagging pool gave the old query's rows.

**Cause.** Only a commit with writes had a timestamp for the session.

**Fix.** A commit of DDL has one too. It raises what the connection has seen, and is in `last_commit_timestamp` and in the replies of HTTP and Java.

**Test.** `BoundedReadAfterFailedWriteTest.staysAtOrAboveTheCommitOfItsOwnDdl`.
