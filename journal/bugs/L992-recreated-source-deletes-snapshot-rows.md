# L992: a source that continues a dropped one's snapshot deletes its rows

**Found by** an independent model-run test of the connectors' fixes. The fix of R408 caused it.

**How it showed.** Created with its predecessor's position as `start_offsets`, a Debezium source had 1,273 of 10,000 rows, and was `running`.

**Cause.** It deleted the partial table at its first row of a snapshot, as if it would read that snapshot whole.

**Fix.** With `start_offsets`, those rows stay, and are a gap like any earlier rows. After `ACCEPT GAP`, the rest of the snapshot completes them.

**Test.** `TransactionAssemblerTest.keepsThePartOfADroppedSourceWhoseOffsetsItContinues`.
