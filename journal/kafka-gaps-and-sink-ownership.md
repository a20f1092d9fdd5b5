# Kafka gaps and sink ownership

## Detecting a truncated log

A source saved only offsets. After a truncation it failed, retried, and resumed once the log had grown past its offset again.

| Option | Covers | Misses |
|---|---|---|
| Make the failure permanent | A truncation that the source sees | A log that is refilled while the source is down |
| Save the leader epoch | Unclean leader elections | A broker that restarts from an old or torn disk and reuses its epoch |
| Save a fingerprint of the last record, and read that record again | Both | A last record that retention has deleted |

All three are used: the epoch is the fallback for a deleted record. Reading the record again only at the start of an attempt
is not enough, because the consumer reconnects by itself, so it is also read after each new connection.

## Compaction

A consumer sees a compacted record and a transaction marker alike, as a skipped offset. Refusing every compacted topic would have
broken sources that keep up with the head of the log. A skip is therefore a gap only if the topic's policy is `compact`. A topic that
was compacted and then changed to `delete` cannot be recognized. That was [replaced](bugs/L20-kafka-skips-records.md) by reading the raw
batches, and the epoch no longer stands in for a record that was deleted unseen.

## Sink ownership

A sink took over any table whose owner had its name, so two clusters replaced each other's rows in turn. A lease would let the second
cluster take the tables during an outage of the first. Instead, ownership is ordered: a sink succeeds only an earlier sink of
its own cluster. Anything else needs an operator to delete the claim.
