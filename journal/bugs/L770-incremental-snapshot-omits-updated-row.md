# L770: an incremental snapshot omits a row that is updated meanwhile

**Found by** an independent model-run test of the first fixes of the Debezium source.

**How it showed.** 298 of 301 rows arrived, and the source was `running`.

**Cause.** Debezium drops the snapshot's row in favor of the update, which has a placeholder and so misses the absent row.

**Fix.** Such an update is preceded by an insert that does nothing on a conflict, with the error `unrepresentable_source_value` in the unchanged columns. The row thus exists with all that is known, and a
later whole row replaces the errors. That also covers an expired row ([L523](L523-update-of-expired-row.md)), whatever the operator has confirmed. A placeholder in a key column is malformed.

**Rejected.** A lookup before each such update needs a round trip through the log. A gap for each row of `lockstep.missed_updates` would also stop at the rows that a later chunk brings.

**Cost.** Such an update is two changes. Views that use the large column are in error from an early update until its chunk arrives.

**Test.** `DebeziumValueTest.storesAnErrorForTheUnchangedValueOfAnAbsentRow`, and the generated logs of `TransactionAssemblerTest`. The expected failure that it replaces demanded a stop; it accepts neither a missing row nor a readable value.
