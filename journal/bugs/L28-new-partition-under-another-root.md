# L28: a mirror lost the rows of a new partition under another root

## How it showed

Found by an independent model-run test of the connectors. One transaction attached the mirrored table to another published root,
created a partition, inserted a row and detached the table. The row was missing, and the source stayed `running`.

## Cause

L6's check looked the partition up only in the last verified catalog, which did not have it. The next verification accepted it, because
it had been created as a partition.

## Fix

`CatalogVerifier` keeps the root under which each partition's changes have arrived, and compares them with every later catalog too.

## Cost

One entry for each written partition of the publication, until the source reconnects. An emptied partition that moves from another
published table to a mirrored one causes a snapshot.

## Tests

`TransientHierarchyTest.copiesANewPartitionThatWasWrittenUnderAnotherRoot`.
