# H200: a rewrite fails while its table is written

**Found by** the model-run development of rewrites, which listed it as a limit.

**How it shows.** `ADD PRIMARY KEY`, or an `ALTER COLUMN ... TYPE` that converts values, gets `40001` if a row changes between its copy and its commit. Nothing is lost.

**Cause.** The copy reads a snapshot, and the commit can hold the input for only 500 ms.

**Not fixed.** These designs were weighed from the code, and none was built:

| Option | Why not |
|---|---|
| Copy again within the pause | It serves only a table that is copied in under 500 ms, for which a retry is likeliest to succeed, and each larger one would stall all input in vain |
| Apply the changes since the copy within the pause | A table without a primary key, as for `ADD PRIMARY KEY`, cannot list its changed rows; see [H23](H23-ddl-with-large-write-starves.md) |
| Pause for the whole copy | All writers of the cluster would wait for seconds or minutes |

A rewrite that is online needs the workers to maintain the new table like a view, and producers that follow it. That is a new mechanism.

**Test.** `TableRewriteTest.rewritesATableThatIsBeingWritten` is expected to fail.
