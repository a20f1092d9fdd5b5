# W14: a mirror had rows, labels or totals that its upstream never had

## How it showed

Found by independent model-run tests of the connectors, the documented limits and a desk's working day. The source stayed `running`
with the rows of a partition that one transaction had created, filled and truncated; with rows deleted while the table was `UNLOGGED`;
and with the old name of an enum label. It also published a wrong total when a partition came and went during a disconnection.

## Cause

Each was inferred from the newest catalog, which shows none of these.
- PostgreSQL truncates a table of the current transaction in place.
- An empty file, or a new first row, was accepted whatever had been streamed before the rewrite.
- Any list of labels that had grown was accepted, and ranges were not followed to their subtypes.
- A detached partition leaves no trace at all.

## Fix

- A partition that is written by a transaction no newer than its attachment causes a snapshot. Comparing by order also covers
  subtransactions.
- A rewrite by `TRUNCATE` is accepted only if that was the transaction's last change and the file is empty. An empty table's rewrite
  waits for the stream, as a partition's did.
- The labels' `xmin`s are saved, which shows a reversed rename. Streamed values of enums and their arrays must be current labels that
  are older than their transaction. A new label inside any other type causes a snapshot.
- A source with a partitioned table commits only at snapshots under which it has read the catalog, and merges the transactions between
  (`TransactionMerger`).

## Alternatives

Hiding a partitioned mirror during each catch-up makes every reconnection an outage, and misses a partition that comes and goes between
two reads of a connected source. An earlier attempt at `UNLOGGED` counted the series of changes after the `TRUNCATE`, but still trusted
the row at `(0,1)`, which L6 disproves.

## Cost

More snapshots: for `CREATE TABLE ... PARTITION OF` with an insert in one transaction, and for `TRUNCATE` with an insert if the table
has no TOAST table and the publication does not name it. A partitioned mirror needs one more read of the catalog before a change is
visible, and a backlog above the limits of a transaction hides its tables until it is applied.

## Tests

`EnumLabelTest`, and in `UnreportedChangeTest` `publishesOnlyTotalsThatTheUpstreamHasHad`, `noticesWritesToABrieflyUnloggedTable` and
`publishesNoTotalFromAPartitionThatCameAndWent`. `needsNoSnapshotForRewritesThatKeepATableLogged` no longer inserts after its
`TRUNCATE` in one transaction.
