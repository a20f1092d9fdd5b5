# H39: a checkpoint stores a view's repeated text for each row

**Found by** an independent model-run test of the engine, as a lead from reading; it is the cause of [H31](H31-long-literal-stalls-views.md).

**How it showed.** On a real cluster, a join of 4,000 orders with one text of 100 KB added 340 MB to the log disk at its first checkpoint. No limit counts that size, since memory holds the text once. Reads stayed fast at this size.

**Cause.** A block's dictionary stores a value once, but needs 16 rows. `BlockBuffer` and `PackedRows` ended a block at 512 KB of referenced values, which was 6 rows here.

**Fix.** The blocks of one table in one checkpoint are written and read in order. So the first block with a value of 128 bytes or more stores it, and later ones
refer to it by number (`SharedValues`). Each increment starts its own numbers, so chains and restores into other shard counts need nothing else. Writer and reader keep their
numbering in native memory, and retain the values, since a freed handle could denote another value. A join's packed rows hold the handles of long values
instead of their bytes, and are encoded when a checkpoint copies them.

**Format.** The manifest has version 4. A block of version 3 is one without references.

**Cost.** About 30 bytes of native memory and one hash probe for each distinct long value while its table is written, and 8 bytes while it is restored. Packed rows with long
values are encoded again at each full checkpoint. Neither was timed.

**Attempts that failed.** The first fix kept rows in one block of up to 8 MB if its dictionaries made it small. That missed columns with over 64 values and rows that
change during the checkpoint, and made one join lookup decode up to 8 MB; it is removed. Counting the text for each row against the state limit would suspend views that work.

**Test.** `RepeatedValueTest`.
