# H39: a checkpoint stores a view's repeated text for each row

**Found by** an independent model-run test of the engine, as a lead from reading; it is the cause of [H31](bug-H31-long-literal-stalls-views.md). Partly fixed.

**How it showed.** On a real cluster, a join of 4,000 orders with one text of 100 KB added 340 MB to the log disk at its first checkpoint. No limit counts that size, since memory holds the text once. Reads stayed fast at this size.

**Cause.** A block's dictionary stores a value once, but needs 16 rows. `BlockBuffer` and `PackedRows` ended a block at 512 KB of referenced values, which was 6 rows here.

**Fix.** Rows stay in one block if its dictionaries make it at most a quarter of that size, and at most 8 MB (`SharedValues`). That is up to 256 rows of a table or view, and 32 of a join's input. The format is unchanged.

**Open.** A column with over 64 distinct values in a block has no dictionary, and rows that are copied one at a time because they change during the checkpoint form short blocks. These are stored for each row.
A whole fix needs a format in which parts refer to values that are stored once for each checkpoint, including the increments and restores into other shard counts; it was not attempted.
Counting the text for each row against the state limit was rejected, because it would suspend views that work today.

**Test.** `RepeatedValueTest`, whose `checkpointsManyValuesOnceEach` is expected to fail.
