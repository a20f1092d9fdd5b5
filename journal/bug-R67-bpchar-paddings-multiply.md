# R67: the paddings of a composite key multiply

**Found by** an independent model-run test of the fix of [R51](bug-R51-bpchar-key-scans.md), of which it is a regression.

**How it shows.** A table has 100 rows and a key of two `varchar(255)` columns. One `UPDATE` by two `bpchar` parameters takes about 0.5 s, and a batch of 10 gets `54000` on a gateway with a 1 GB heap.
With two `varchar(64)` columns, a batch of 100 takes 2.2 s. On 5d6bf181 both batches commit in about 0.1 s.

**Cause.** `KeyExtractor.listPaddedKeys` bounds the paddings of each column, but their product only by the general limit of 250,000 combinations. Two such columns give about 64,000 keys for each statement.

**No fix was attempted.** A lower bound would make these writes scan, which fails on large tables instead. As for R51, one lookup would suffice only if the workers indexed keys without their trailing spaces.

**Test.** `CompositeBpcharKeyTest`, which is expected to fail.
