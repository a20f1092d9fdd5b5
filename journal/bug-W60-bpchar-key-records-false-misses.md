# W60: an update by `bpchar` parameters recorded false missed updates

**Found by** an independent model-run test of the fix of [R51](bug-R51-bpchar-key-scans.md), of which it was a regression.

**How it showed.** With the key `(varchar, varchar(34))`, an `UPDATE` that changed its row added 31 rows to `lockstep.missed_updates`. With three `varchar(255)` columns, an absent key was not recorded.

**Cause.** The long column made the write scan, after a statement that records its absent keys. Those keys still had every padding of the short column, and that statement lacks the comparison by which
`MissedUpdates` recognizes them. Three columns exceeded the bound on combinations, which left no key.

**Fix.** If the write has to scan, `KeyExtractor` listed its keys again without paddings. The final fix of R51 lists no paddings at all.

**Cost.** Rows that were already recorded stay.

**Test.** `ParameterTypesTest.recordsOnlyTheAbsentCompositeBpcharKey`, of which both cases failed before the fix.

**Still open.** The key without padding is recorded as missed if only a padded one matches. `ParameterTypesTest.recordsNoMissedUpdateIfOnlyAPaddedKeyMatches` is the expected failure.
