# W336: Kafka sources stored values that the upstream never had

**Found by** an independent model-run test with Debezium, Kafka Connect and Apicurio: NULL became the column's default, `1 month 2 days` became `778:30:00`, and JSON's `-0.0` became 0. The manual listed the first two as requirements, which nothing checked.

| Option for NULL | Verdict |
|---|---|
| Refuse each schema with an optional field that has a default | Debezium's own `source.snapshot` is one, and so are ignored fields. |
| Trust the converter once a NULL has arrived in such a field | A topic can have records from before a change of the setting, and the first rows often precede the first NULL. |
| **Refuse a value that equals such a default when it reaches a column, until `nulls_preserved` confirms the setting** | Chosen. A right converter and a wrong one send the same bytes, so only the operator can tell. |

An interval in microseconds is always refused: even 23 hours may have been `1 day -1 hour`. The sign of zero was lost in `BigDecimal`; parsing such numbers as doubles would have lost the scale of `-0.00` instead.

JSON without schemas has no trace of the defaults, so each such Debezium row needs the confirmation. A plain row without a schema is taken as it is, since nothing shows that Connect wrote it.

**Tests.** `RecordDecoderTest`, and `KafkaFormatsIT`, whose real Debezium now has an interval with months and a negative zero.
