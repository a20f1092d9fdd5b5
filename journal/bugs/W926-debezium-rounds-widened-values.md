# W926: a Debezium source rounds values after the upstream widens a type

**Found by** an independent model-run test of the Kafka connectors, as a lead.

**How it showed.** 1.2345 became 1.23, and the source was `running`.

**Cause.** Debezium's values were converted like those of an `INSERT`, which rounds to the column's scale, and drops the time of a timestamp for a `date`.

**Fix.** Both are malformed for Debezium. Plain JSON and Avro still round, as the HTTP interface does.

**Cost.** A table that is narrower than its upstream on purpose must be widened, and its views must round.

**Test.** `DebeziumValueTest.stopsAtAValueThatItsColumnWouldRound`.
