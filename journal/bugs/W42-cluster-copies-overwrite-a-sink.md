# W42: two copies of a cluster overwrote each other's sink tables

## How it showed

Found by an independent model-run test of the connectors. After a `RESNAPSHOT` in one of two running copies, the target alternated
between their rows about once a second, while the original reported `running`.

## Cause

W35's wait for a running owner applied only to a cursor that the sink would have continued. The rows of another revision, or of an older
sink, were taken at once.

## Fix

`CursorTable.claimTables` compares the owner's epoch first, and takes foreign rows only if they have not changed for 4 s. A pending
snapshot now records its epoch too.

## Cost

A sink that succeeds another after a restore starts 4 s later. A copy still takes over from an owner whose cursor stands still for that
long, as during a long snapshot or a view's error. The former owner is then `retrying`.

## Tests

`ClusterCopyTest`.
