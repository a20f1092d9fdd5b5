# W425: Debezium's placeholder overwrites an unchanged large value

**Found by** an independent model-run test of the Kafka connectors, with Debezium 3.7.1.

**How it showed.** After an update of another column, a `bytea` became `X19kZWJleml1bV91...`, and a `date[]` a list of days in 1970. Other arrays became NULL.

**Cause.** The list of placeholders lacked the Base64 and date forms of `UnchangedToastedPlaceholder`. For other arrays Debezium's conversion fails, and it writes NULL.

**Fix.** The forms are added. An update without an old row that has NULL in an array is malformed until `replica_identity_confirmed = true`. JSON without schemas names no arrays, so there the manual can only state the requirement.

**Test.** `DebeziumValueTest.keepsAValueForEachFormOfThePlaceholder` and `stopsAtAnAmbiguousChangeUntilTheIdentityIsConfirmed`.
