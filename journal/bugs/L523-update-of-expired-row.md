# L523: a Debezium update of an expired row is lost

**Found by** an independent model-run test of the Kafka connectors, with Debezium 3.7.1.

**How it showed.** An update moved a row back into its retention, but the row stayed absent.

**Cause.** With an unchanged large value the change becomes an update by key, which misses an absent row. The value exists nowhere.

**Fix.** Such an update of a table with a retention is malformed until `replica_identity_confirmed = true`, and the error names `REPLICA IDENTITY FULL`.

**Test.** `DebeziumValueTest.stopsAtAnAmbiguousChangeUntilTheIdentityIsConfirmed`.
