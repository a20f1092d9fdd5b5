# W427: Avro and Debezium values change, and infinity stops the source

**Found by** an independent model-run test of the Kafka connectors, with Debezium 3.7.1.

**How it showed.** The string `"1234"` with `logicalType: decimal` became -2658824, and the `float` 1234567.875 the double 1234567.9. Infinite dates and timestamps, and years outside 1 to 9999, were malformed.

**Cause.** Logical types were applied to any underlying type, and a float went through its shortest text. Debezium's sentinels in `PostgresValueConverter`, and the signed years of ISO 8601, were unknown.

**Fix.** A logical type that does not fit is ignored, as Avro specifies; `big-decimal` and `duration` are converted. A float is widened first. `LogicalValues.convertIsoYear` maps the sentinels and years.

**Test.** `RecordDecoderTest.convertsOnlyTheLogicalTypesThatFit`, `DebeziumWriterTest.widensAnAvroFloatExactly`, `DebeziumValueTest.keepsInfiniteValuesAndExtendedYears`.
