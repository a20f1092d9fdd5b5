# T404: the PostgreSQL source's tests were fitted to a narrower product

**Found by** an independent model-run audit of the changes to tests.

**How it showed.** When the source was [narrowed](../postgresql-source-signature.md), four tests changed from `FOR ALL TABLES` to `FOR TABLE`, and others stopped requiring the same slot. The regressions R37 and R74 had no test, and the snapshots at partition maintenance no entry.

**Cause.** The tests followed the product instead of recording its regressions.

**Fix.** The earlier forms are back. That with `FOR ALL TABLES` passes for a table with a TOAST table. The others are expected failures: R37, R74, and the new R680 for partition maintenance. Each still compares the rows first. The regressions stay open, since the proofs that avoided them gave wrong answers.

An independent check found cases missing: reloads of 30,000 rows, a connected `VACUUM FULL`, `ATTACH` with `INSERT` in one transaction, and a new partition that is written while the source is disconnected.
They are back, and each case of R37 now has to fail by itself.

**Test.** `NeedlessSnapshotTest`, `TransientHierarchyTest.appliesABacklogSinglyIfTheTableHasHadNoChild`.
