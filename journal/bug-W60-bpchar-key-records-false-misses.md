# W60: an update by `bpchar` parameters recorded false missed updates

**Found by** an independent model-run test of the fix of [R51](bug-R51-bpchar-key-scans.md), of which it was a regression.

**How it showed.** With the key `(varchar, varchar(34))`, an `UPDATE` that changed its row added 31 rows to `lockstep.missed_updates`. With three `varchar(255)` columns, an absent key was not recorded.

**Cause.** The long column made the write scan, after a statement that records its absent keys. Those keys still had every padding of the short column, and that statement lacks the comparison by which
`MissedUpdates` recognizes them. Three columns exceeded the bound on combinations, which left no key.

**Fix.** If the write has to scan, `KeyExtractor` listed its keys again without paddings. The final fix of R51 lists no paddings at all.

**Cost.** Rows that were already recorded stay.

**Test.** `ParameterTypesTest.recordsOnlyTheAbsentCompositeBpcharKey`, of which both cases failed before the fix.

**Still open.** The key without padding is recorded as missed if only a padded one matches. `ParameterTypesTest.recordsNoMissedUpdateIfOnlyAPaddedKeyMatches` is the expected failure.

**A failed attempt.** The gateway predicted the update's row count, and recorded the key only if that was 0. The test above passed, but an autocommitted increment then got `40001` when a padded key was inserted
concurrently, and plain increments must never conflict. It was undone; `incrementsByABpcharKeyWithoutConflictingWithAnInsert` shows that case. A prediction that the workers do not check would lose the record of a real miss
after a concurrent delete.

**What is left to try.** The paddings of one key hash to different shards, so an exact fix needs the shards to exchange, for each key, whether any has found it, under a new kind of change so that older logs replay as they did.
