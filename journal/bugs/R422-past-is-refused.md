# R422: reads of the past were refused

**Found by** independent model-run tests of the clients and of a treasury desk's use.

| Trigger | Cause | Fix | Test in `NamedSnapshotTest` |
|---|---|---|---|
| A prepared `AS OF $1` of a table that only a snapshot has | Its description searched only the last 65 s | It then searches the snapshots, newest first | `preparesAQueryOfATableThatOnlyASnapshotHas` |
| A snapshot of a table that was rewritten since | The old id had no grants | The successor's grants apply. A rewrite by 0.2.0 has not recorded its predecessor. | `appliesTheGrantsOfARewrittenTable` |

**Open, not attempted:** after a replacement appends a column or changes a scale, the view's earlier timestamps are readable for only 65 s. No delta leads back across it, so the old rows would need a base
at the replacement, which would be a new feature. The expected failure is `HeldTimestampTest.readsViewWithinItsRetentionAfterAColumnWasAppended`.
