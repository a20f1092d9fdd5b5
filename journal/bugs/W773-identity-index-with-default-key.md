# W773: a replica identity index and a key with a default delete another row

**Found by** an independent model-run test of the first fixes of the Debezium source.

**How it showed.** Another tenant's row was deleted.

**Cause.** The check of W426 expected 0 for a missing key column, but Debezium writes its default if it has one.

**Fix.** The guess about the key is deleted: any deleted row with other values needs `replica_identity_confirmed`.

**Cost.** New sources of tables with `REPLICA IDENTITY FULL`, or with defaults on `NOT NULL` columns, need that confirmation before their first delete, until [R928](R928-delete-under-full-identity-stops-source.md).

**Test.** `DebeziumValueTest.stopsAtAnAmbiguousChangeUntilTheIdentityIsConfirmed`.
