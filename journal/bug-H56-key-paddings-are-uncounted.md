# H56: the paddings of varchar keys take uncounted heap

**Found by** a model-run reading of the lookup by a `bpchar` key. It is shown in a unit test, and was not run on a cluster.

**How it shows.** `KeyPaddings` has an entry for each combination of trimmed lengths and trailing spaces, and never drops one. One padded column of width 30 has 30 entries, three have 27,000, and five can have one for each row.

**Cause.** The entries let a lookup try only the paddings that occur. They are in no memory account.

**Not fixed,** and not attempted. The operators' account does not fit, since it suspends a view and a table has none. Beyond a limit the lookup would have to scan the table, and yield the keys in the same order on every replica.

**Test.** `KeyPaddingsHeapTest` is expected to fail.
