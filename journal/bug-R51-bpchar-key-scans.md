# R51: an update by a `bpchar` key parameter scans

**Found by** an independent model-run test of the fix of W50, of which it is a regression.

**How it showed.** `UPDATE ... WHERE iban = $1` on a `varchar` key no longer recorded an absent key, and a batch of 500 on 300,000 rows got `54000`.

**Cause.** The comparison trims the column, so it names no single key.

**Not fixed.** Looking up every padding of the value would report all the other paddings as missed updates, and is impossible without a length limit.
Undoing W50 would bring back a wrong row count, which is worse.

**Test.** `ParameterTypesTest.recordsAnAbsentBpcharKey`, an expected failure.
