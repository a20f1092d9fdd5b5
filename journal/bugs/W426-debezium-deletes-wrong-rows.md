# W426: a replica identity index or a deferrable key makes a Debezium source delete wrong rows

**Found by** an independent model-run test of the Kafka connectors, with Debezium 3.7.1.

**How it showed.** A delete of id 2 removed row 0. `SET priority = priority + 1` left 1 of 3 rows.

**Cause.** Under `REPLICA IDENTITY USING INDEX`, Debezium writes 0 for the key that the old row lacks. Under a deferrable key two rows share a key within a transaction, and the source deleted by key alone.

**Fix.** `ReplicaIdentityCheck` refuses a delete with values besides its key ([W773](W773-identity-index-with-default-key.md)), and a delete of a key that its transaction has inserted, until `replica_identity_confirmed = true`. The error names both causes.

**Rejected.** Computing each transaction's net change would support deferrable keys. It needs memory for the whole transaction, and must know whether an old row is whole, which no record says: Debezium fills the missing `NOT NULL` columns with defaults.
A wrong guess would keep deleted rows of ordinary tables.

**Cost.** Ordinary tables can have such deletes too, and then stop once for the confirmation. An update of the primary key that leaves a replica identity index unchanged has no old row, and is not detected.

**Test.** `DebeziumValueTest.stopsAtAnAmbiguousChangeUntilTheIdentityIsConfirmed`.
