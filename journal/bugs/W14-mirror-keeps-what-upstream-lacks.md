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

- A partition that is written by a transaction no newer than its attachment must still have as many rows of that transaction as were
  streamed. A truncation in place only removes rows, so equal counts exclude it. Comparing by order also covers subtransactions.
- After a `TRUNCATE`, the table must have exactly as many rows of that transaction as it streamed since, all from commands after the last
  change of the `pg_class` row, and otherwise only rows of later transactions. `SET LOGGED` copies all rows before it changes that row, so
  none of these was unlogged. An empty table's rewrite waits for the stream, as a partition's did.
- The labels' `xmin`s are saved, which shows a reversed rename. Streamed values of enums and their arrays must be current labels that
  are older than their transaction. A new label inside any other type causes a snapshot.
- A source with a partitioned table commits only at snapshots under which it has read the catalog, and merges the transactions between
  (`TransactionMerger`).

## Alternatives

Hiding a partitioned mirror during each catch-up makes every reconnection an outage, and misses a partition that comes and goes between
two reads of a connected source. An earlier attempt at `UNLOGGED` counted the series of changes after the `TRUNCATE`, but still trusted
the row at `(0,1)`, which L6 disproves.

The first fix took a snapshot for every such partition and for `TRUNCATE` with an insert, and removed those cases from two tests. The counts
restore all of them, and that of an attached partition which is written at once ([L6](L6-attached-partition-rows.md)). They hold only
for a writer that inserts: a streamed delete can cancel an unstreamed insert in a count, and an update replaces the row that is counted. A
subtransaction's rows have an id that the stream does not name, and the stream does not say which of several partitions got each row.

A test of the first fix also suspected that a periodic reload repeats snapshots without end: a `TRUNCATE` that waits for the snapshot's lock
commits right after it, and the first check of a stream had no evidence yet. `RewriteVerifier` now defers that check until the stream has
delivered the transaction, and the transactions are merged meanwhile.

## Cost

One scan of such a partition or table, of up to 256 MiB. A snapshot remains where the counts prove nothing, so a periodic reload of a larger
table, or one with updates or savepoints, can still repeat it unless the publication names the table. A partitioned mirror needs one more
read of the catalog before a change is visible, and a backlog above the limits of a transaction hides its tables until it is applied.

## Tests

`EnumLabelTest`, and in `UnreportedChangeTest` `publishesOnlyTotalsThatTheUpstreamHasHad`, `noticesWritesToABrieflyUnloggedTable`,
`publishesNoTotalFromAPartitionThatCameAndWent`, `needsNoSnapshotForNewPartitions`, `needsNoSnapshotForRewritesThatKeepATableLogged` and
`needsNoSnapshotForRepeatedReloads`.
