# H56: the paddings of varchar keys took uncounted heap

**Found by** a model-run reading of the lookup by a `bpchar` key.

**How it showed.** `KeyPaddings` has an entry for each combination of trimmed lengths and trailing spaces, and never drops one. One padded column of width 30 has 30 entries, three have 27,000, and five can have one for each row.

**Cause.** The entries let a lookup try only the paddings that occur. They were objects on the heap, in no memory account.

**Fix.** They are a hash table in native memory under `--memory-budget`, which is freed once a dropped table is no longer readable. A lookup yields the same keys in the same order, so logged writes replay
as before. The operators' account did not fit, since it suspends a view and a table has none.

**Cost.** A combination takes 16 bytes for each varchar column and up to 80 more, until its table is dropped or the worker restarts, like the memory of deleted rows (H21).

**Test.** `KeyPaddingsHeapTest`. It counted the entries of the former map, and now measures the heap and checks every lookup.

**Check.** An independent model-run test on real processes found that reads and updates by `bpchar` parameters matched PostgreSQL after an upgrade from 0.1.0, three rescalings and a restart.
