# H61: deleting rows with texts did not lift the spill limit

**Found by** an independent model-run test of the operator's tools.

**How it showed.** At the spill limit, a `DELETE` removed 19 of every 20 rows with a text of 1 KB. 85 s later the state was as large as before, and a `COPY` into that table was refused until a restart.

**Cause.** Only the free rows of tables counted as reusable. The value pool returns a slab or a page only with its last value, and the gaps counted as state.

**Fix.** The free blocks and ranges between the pool's values count as reusable too. Nothing stored changes.

**Cost.** A gap serves only values of a fitting size, so other data can take the spill file beyond the limit by that much, as in [H21](H21-spill-limit.md). The pool's entries and index are not counted as free.

**Test.** `ValueMemoryTest.countsTheSpaceOfDeletedValuesAsFreeUntilItIsReused`.

**Check.** An independent model-run test found no refused write or wrong row in real clusters that spilled, deleted texts and rescaled; it did not reach the spill limit.
