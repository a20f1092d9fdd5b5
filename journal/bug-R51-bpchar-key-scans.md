# R51: an update by a `bpchar` key parameter scans

**Found by** an independent model-run test of the fix of W50, of which it is a regression.

**How it showed.** `UPDATE ... WHERE iban = $1` on a `varchar` key no longer recorded an absent key, and a batch of 500 on 300,000 rows got `54000`.

**Cause.** The comparison trims the column, so it names no single key.

**Fix, in part.** `KeyExtractor` lists the value with each number of trailing spaces that fits the column, and `MissedUpdates` records only the one without any.
It recognizes the others by the `bpchar` comparison in the rule, which no release has logged, so older records replay unchanged.
If more than 256 spaces fit, the write still scans, after a statement that changes no row and records the absent keys.

**Still open.** A large batch on a long key gets `54000`. On 20,000 rows, 5,000 updates commit for `varchar(34)`; for `varchar(255)` 500 do and 5,000 do not;
for an unbounded key 500 do not. One lookup would suffice only if the workers indexed keys without their trailing spaces. Undoing W50 would bring back a wrong row count, which is worse.

**Cost.** In one run, 5,000 updates of a `varchar(34)` key took 2.4 s, against 0.3 s before W50's fix. The key without padding is recorded as missed even if a padded one matches.

**Test.** `ParameterTypesTest.recordsAnAbsentBpcharKey` and `updatesEveryPaddingOfABpcharKey`; `updatesManyBpcharKeysOfAnUnboundedColumn` is an expected failure.
