# W528: a new Debezium source serves the rest of a partly deleted snapshot

**Found by** an independent model-run test of the Kafka connectors, with Debezium 3.7.1.

**How it showed.** Retention had deleted 6 of 10 rows, and the table had 4.

**Cause.** A first start began at each partition's first offset, whatever it was.

**Fix.** A source with `transaction_topic` starts at offset 0 unless `start_offsets` names another, so deleted records are an ordinary gap.

**Test.** `KafkaFormatsIT.reportsRecordsThatWereDeletedBeforeTheFirstStart`.
