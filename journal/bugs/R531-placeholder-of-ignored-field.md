# R531: a placeholder in an ignored field stops a Debezium source

**Found by** an independent model-run test of the Kafka connectors, with Debezium 3.7.1.

**How it showed.** A key change failed for good with "a new row has __debezium_unavailable_value".

**Cause.** All fields were searched for placeholders.

**Fix.** Only the table's columns are.

**Test.** `DebeziumValueTest.keepsAValueForEachFormOfThePlaceholder`.
