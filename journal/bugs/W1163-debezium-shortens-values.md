# W1163: a Debezium source drops trailing spaces, and digits of a numeric in `double precision`

**Found by** an independent model-run test of the Kafka connectors, as a lead.

**How it showed.** With a scripted broker, `abc ` became `abc` in a `varchar(3)`, and 9007199254740993 lost its last digit.

**Cause.** [W926](W926-debezium-rounds-widened-values.md)'s check covered only scales and dates.

**Fix.** Both are malformed. A decimal fits a double if that has the same digits at the decimal's precision, so 0.1 does. A JSON number with a fraction is taken for a double.

**Test.** `DebeziumValueTest.stopsAtAValueThatItsColumnWouldRound`.
