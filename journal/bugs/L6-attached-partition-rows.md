# L6: a mirror missed the rows of an attached partition

## How it showed

Found by an independent model-run test of the connectors. A staging table that was updated, vacuumed and attached gave 2 of 1,002 rows,
and the source stayed `running`. Writes to a mirrored table while it was briefly a partition of another published table were lost too.

## Cause

- A streamed row at `(0,1)` counted as proof that the partition had been empty, but `VACUUM` frees that slot.
- The changes of a partition carry its root's OID, and the decoder ignored every OID that it did not mirror.

## Fix

- The proof is deleted. A new partition must have been created as one, be empty when the source sees it, or have exactly
  the rows that its first streamed writer inserted after the attachment, beside those of later streamed transactions that only insert.
- pgoutput describes a partition before its first change. If that is a mirrored table or one of its partitions, and the change has
  another table's OID, the source takes a snapshot.
- A mirrored partition's `TRUNCATE` is not sent while the publication has its root, if only briefly. Under
  `publish_via_partition_root`, its new file therefore needs the same evidence as that of a table that may have been `UNLOGGED`.

## Alternatives

Comparing the total row counts proves nothing, because updates preserve them.

## Cost

An empty table that is attached and written before the next read of the catalog is scanned, and causes a snapshot unless that proof holds.

## Tests

`UnreportedChangeTest.copiesAnAttachedPartitionWhoseFirstSlotIsReused` and `noticesWritesWhileATableIsBrieflyAPartition`.
`needsNoSnapshotForNewPartitions` covers the proof.
`noticesChangesWhileAPartitionsRootIsBrieflyPublished` covers the changed publication.
