# H61: deleted texts do not lift the spill limit

**Found by** an independent model-run test of the operator's tools.

**How it shows.** After a scattered `DELETE` of 95% of the rows, a `COPY` of 15 MB into the same table is still refused 85 s later. A restart frees the memory, and so does a
`DELETE` of consecutive rows. Build 5d6bf181 has this too.

**Cause.** `StateStore` does not count the free blocks of the value pool as reusable.

**Not fixed.** A fix was drafted, but there was no time to check it, so it is not included.

**Test.** None.
