# H14: a sink blocked a source, or stopped at a unique index

## How it showed

Found by an independent model-run test of the connectors. A source's snapshot waited for good for a sink's idle transaction on the same
server, while the sink waited for that source. A large update failed on a unique index of the target at every retry.

## Cause

Above 16 MiB the sink wrote what it had, in the middle of a timestamp and while a view was in error.

## Fix

Changes spill to sorted runs in temporary files (`ChangeBuffer`). The transaction begins at a timestamp without errors, and deletes the
net retractions before it inserts. The connectors' sessions also clear `statement_timeout`, which could fail a large deletion at every
retry.

## Alternatives

Spooling only the insertions is wrong: a later retraction may be of a spooled row.

## Cost

Large transactions and snapshots are sorted and pass through the gateway's disk.

## Tests

`SinkWriterTest.opensNoTransactionWhileAViewIsInError` and `keepsAUniqueIndexThroughALargeTransaction`; `ChangeBufferTest`.
