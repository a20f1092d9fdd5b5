# W423: with Debezium's default, a TRUNCATE leaves a source wrong

**Found by** an independent model-run audit of the documented caveats.

**How it showed.** A total was 105 instead of 5, and the source `running`.

**Cause.** Debezium skips truncations unless it has `skipped.operations=none`. A transaction that also inserts leaves no trace of one.

**Fix.** `envelope = debezium` is refused until `all_changes_delivered = true` confirms the setting. Sources of earlier releases [need it too](W927-stored-debezium-sources-count-as-confirmed.md).

**Rejected.** Stopping at an END record without events: it misses that transaction, and stops at others.

**Cost.** Existing `CREATE SOURCE` statements need the option. The scripts of the other Debezium bugs were therefore run as copies that add it. The script of this bug ran unchanged.

**Test.** `DebeziumValueTest.refusesASourceUntilDebeziumsSettingsAreConfirmed`.
