# H1002: a uuid index that was built after a delete ended both replicas

**Found by** an independent model-run test of the fixes for workers. Release 0.2.0 has it too.

**Symptom.** After a `DELETE`, a minute and a `CREATE INDEX` on a `uuid` column, the next `INSERT` ended both workers with a segmentation fault, or made them discard the index.

**Cause.** The index stores each row id's key, in order to remove its entry. An id that was free during the build had the word 0, with which the insert that reused it searched. No `uuid` is inline, so
the comparison read entry 0 of the value pool, which had been freed.

**Fix.** The build gives each id NULLs first, as the removal of an entry does. No checkpoint holds these indexes, so nothing needs repair.

**Test.** `RowIndexTest`.
