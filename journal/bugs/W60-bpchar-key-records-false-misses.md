# W60: an update by `bpchar` parameters recorded false missed updates

**Found by** an independent model-run test of the fix of [R51](R51-bpchar-key-scans.md), of which it was a regression.

**How it showed.** With the key `(varchar, varchar(34))`, an `UPDATE` that changed its row added 31 rows to `lockstep.missed_updates`. With three `varchar(255)` columns, an absent key was not recorded.

**Cause.** The long column made the write scan, after a statement that records its absent keys. Those keys still had every padding of the short column, and that statement lacks the comparison by which
`MissedUpdates` recognizes them. Three columns exceeded the bound on combinations, which left no key.

**Fix.** If the write has to scan, `KeyExtractor` listed its keys again without paddings. The final fix of R51 lists no paddings at all.

**Cost.** Rows that were already recorded stay.

**Test.** `ParameterTypesTest.recordsOnlyTheAbsentCompositeBpcharKey`, of which both cases failed before the fix.

**A second case.** The key without padding was recorded as missed if only a padded one matched, because the paddings of one key hash to different shards.

**A failed attempt.** The gateway predicted the update's row count, and recorded the key only if that was 0. The test above passed, but an autocommitted increment then got `40001` when a padded key was inserted
concurrently, and plain increments must never conflict. It was undone; `incrementsByABpcharKeyWithoutConflictingWithAnInsert` shows that case. A prediction that the workers do not check would lose the record of a real miss
after a concurrent delete.

**Its fix.** A change of the new kind `PROBE_PADDED_KEY` goes to every shard. Each adds the probes that found a row to its vote, and at the commit one shard records those that none found. A key's `varchar` operands still match
exactly, and conditions on other columns do not count. Older logs have no such change, and replay as they did.

**Its cost.** Such an update looks its keys up twice on every shard, and a vote has one more byte, plus a bit for each probe.

**Its tests.** `ParameterTypesTest.recordsNoMissedUpdateIfOnlyAPaddedKeyMatches` and `TrimmedKeyWriteTest.recordsExactlyTheAbsentKeys`, which both failed before.

**Check of the latest fix.** An independent model-run test on real clusters ran 2,059 random writes with `bpchar` and `varchar` parameters on a composite key; rows and counts equaled PostgreSQL's, and exactly the absent keys were recorded.
