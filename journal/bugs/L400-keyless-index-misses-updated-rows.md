# L400: an index of a table without a primary key missed updated rows

**Found by** two independent model-run tests, of schema changes and of storage.

**Symptom.** 65 s after an `UPDATE` of an indexed column, `SELECT` and `DELETE` by the new value found no row. A restarted replica had a right index, so replicas diverged, and a replay aborted an acknowledged transaction.

**Cause.** Nothing called `ChunkIndexes.invalidateChunk`, so a memory segment kept covering a chunk with its old keys. Lookups also visit every recently replaced chunk, which hid that until the undo window and a checkpoint had passed. `RandomIndexTest` offloaded from 8 KB, where stored segments replace the stale ones.

**Fix.** `KeylessTable.editChunk` invalidates the chunk when a row gets new values. Deletes do not, because an index may list deleted rows.

**Cost.** An update indexes up to 8,192 rows again, between steps.

**What no fix can reach.** Memory segments are in no checkpoint, so every restart repairs the index. A logged vote that depended on a stale segment cannot be reproduced, because the segment's content depended on the process's age. The replay then gives the right row count, and the gateways report the contradiction. The changelog has the step that avoids this.

**Test.** `RandomIndexTest.agreesWithoutStoredSegments`.
