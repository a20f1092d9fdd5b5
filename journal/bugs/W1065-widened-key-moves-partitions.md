# W1065: widening the upstream key reorders the records of a source with `atomicity = record`

**Found by** an independent model-run test of the connectors, with Debezium 3.7.1.

**How it showed.** After `ALTER COLUMN id TYPE bigint`, a source that was behind kept older rows.

**Cause.** A record key includes its schema, so every key moved to another partition.

**Fix.** That of [W932](W932-moved-key-keeps-older-row.md), which does not depend on why a key moves.

**Test.** `MovedKeyTest.ordersTheRowsOfOverlappingBatches`.
