# R67: the paddings of a composite key multiply

**Found by** an independent model-run test of the fix of [R51](R51-bpchar-key-scans.md), of which it is a regression.

**How it showed.** A table had 100 rows and a key of two `varchar(255)` columns. One `UPDATE` by two `bpchar` parameters took about 0.5 s, and a batch of 10 got `54000` on a gateway with a 1 GB heap.
On 5d6bf181 it commits in about 0.1 s.

**Cause.** `KeyExtractor` listed every padding that fits each column, and their product was about 64,000 keys for each statement.

**Fix.** The enumeration is gone. The write names one trimmed key, and each shard looks up the combinations of paddings that it has stored; see R51, also for the cost.

**Test.** `CompositeBpcharKeyTest`, which failed before, and `TrimmedKeyWriteTest`.
