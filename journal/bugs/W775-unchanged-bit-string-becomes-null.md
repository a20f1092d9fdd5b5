# W775: an unchanged large bit string becomes NULL

**Found by** an independent model-run test of the first fixes of the Debezium source.

**How it showed.** An update of another column replaced a `varbit` by NULL.

**Cause.** The check of W425 covered only arrays.

**Fix.** It also covers bit strings, geometries and vectors. Only the first was run.

**Test.** `DebeziumValueTest.stopsAtANullBitStringInAnUpdate`.
