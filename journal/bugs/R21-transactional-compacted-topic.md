# R21: a transactional topic with the policy `compact` had false gaps

## How it showed

Found by a model's review of the Kafka source's gaps. The source stopped at the first transaction marker, although nothing had been
compacted.

## Cause

Any skipped offset of such a topic counted as compacted.

## Fix

The source reads the markers in the raw batches; see [L20](L20-kafka-skips-records.md). It no longer needs `DESCRIBE_CONFIGS`.

## Cost

None beyond L20's.

## Tests

`KafkaSourceIT.readsATransactionalTopicWhosePolicyIsCompact`.
