# W927: the refusals of Debezium's ambiguous changes miss the sources of 0.2.0

**Found by** an independent model-run test of the first fixes of the Debezium source, as a lead.

**How it showed.** After an upgrade, W423, W425, W426 and L523 stayed silent.

**Cause.** An absent confirmation counted as true, so that stored sources kept running.

**Fix.** It counts as false. Each attempt checks `all_changes_delivered` as `CREATE SOURCE` does, and fails with the same message. A change that needs `replica_identity_confirmed` stops the source even with
`on_error = reject`: a source that worked would otherwise begin to reject its deletes.

**Cost.** Every Debezium source of 0.2.0 waits for one `ALTER SOURCE` after the upgrade. Its tables stay readable, with a growing lag.

**Test.** `DebeziumValueTest.stopsASourceOfAnEarlierReleaseUntilDebeziumsSettingsAreConfirmed`. `refusesTheDeletionOfAnInsertedKeyInALaterAttempt` used `reject` to observe a later attempt, and now reaches that through another malformed record.
