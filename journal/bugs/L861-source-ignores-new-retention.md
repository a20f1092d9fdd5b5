# L861: a running Debezium source does not notice a new retention

**Found by** an independent model-run test of the connectors' fixes.

**How it showed.** The update of an expired row with a large value was lost, instead of refused as in [L523](L523-update-of-expired-row.md).

**Cause.** Of all alterations of a table, only that of its retention did not restart its Kafka sources.

**Fix.** It does. [L770](L770-incremental-snapshot-omits-updated-row.md)'s fix also keeps the row.

**Test.** `DebeziumValueTest.noticesARetentionThatIsSetWhileItRuns`.
