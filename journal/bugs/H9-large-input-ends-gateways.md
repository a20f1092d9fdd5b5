# H9: a large input of a source ended each gateway in turn

## How it showed

Found by independent model-run tests of the connectors, the documented limits and heavy loads. A backlog of 22 MB of compressed Kafka
records, or an upstream value of 600 MB in a column that was not copied, exhausted the heap of every gateway that ran the source.

## Cause

A consumer's poll holds up to 8,192 decompressed records, and pgjdbc allocates each replication message whole.

## Fix

- The Kafka source decompresses one record at a time, and treats one above 64 MiB as malformed.
- `ReplicationStream` reads the driver's socket. It skips values that are not copied, and cuts the others one byte above the limit of a
  cell. A snapshot has the server cut the values of every unbounded type. Copied values above 32 MiB in one row stop the source.

## Alternatives

A small `max.poll.records` does not bound a single record.

## Cost

Those two limits, and reflective access to one field of the driver.

## Tests

`KafkaSourceIT.reportsAndRejectsRecordsOfAnySize`; `ValueTest.skipsTheLargeValuesOfColumnsThatAreNotCopied` and
`stopsAtARowWhoseCopiedValuesAreTooLarge`.
