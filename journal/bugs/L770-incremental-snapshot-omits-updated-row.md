# L770: an incremental snapshot omits a row that is updated meanwhile (open)

**Found by** an independent model-run test of the first fixes of the Debezium source.

**How it showed.** 298 of 301 rows arrived.

**Cause.** Debezium drops the snapshot's row in favor of the update, which has a placeholder and so misses the absent row.

**Fix.** None yet. The confirmation in `CREATE SOURCE` names the requirement, `REPLICA IDENTITY FULL`. Detection needs the source to learn that an update has missed, and refusing every placeholder would stop ordinary tables.

**Test.** `DebeziumValueTest.neverOmitsARowWhoseFirstRecordIsAnUpdateWithAPlaceholder`, an expected failure.
