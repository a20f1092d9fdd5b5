# W43: a mirror published a total without the rows of a former INHERITS child

## How it showed

Suspected in an independent model-run test of the connectors, and reproduced by the test below. During a disconnection, a transaction
created a child and moved 600 of 1,000 to it, and a later one dropped it. The mirror published 400, which the upstream's table never had.

## Cause

Children were refused only if the newest catalog showed them. W14's merging applied only to partitioned tables.

## Fix

A child sets `pg_class.relhassubclass`, which outlasts it. A source merges transactions between verified snapshots while a table has that
flag. `ANALYZE` clears it, but setting and clearing it both write a new version of the `pg_class` row. The source saves a hash of those
versions, and from any change on merges until the next boundary.

Transactions that were committed singly before the change was seen are withheld, and sent in one segment with the boundary, so at its
timestamp. If the segment fills first, the source discards it and reads the stream again from its saved position.

## Alternatives

A first fix used only the flag, and rejected the row's version because harmless statements change it too. That costs little: a current
source reaches the boundary within milliseconds. Merging for every table makes the tables unavailable after each long disconnection.
Reconnecting at each new version would lose the evidence with which `VACUUM FULL` needs no snapshot.

## Cost

A table with the flag has the costs of a partitioned one. A backlog that includes a `TRUNCATE`, `GRANT` or `ALTER TABLE` is one transaction,
and above the limits of a transaction hides the tables until it is applied. Such a statement beside a large transaction can cost a
reconnection. The backlog at the upgrade itself has no saved version, and is protected only by the flag.

## Tests

`TransientHierarchyTest.publishesNoTotalWithoutTheRowsOfADroppedChild`, `publishesNoTotalWithoutTheRowsOfAChildWhoseTraceAnalyzeHasCleared`
and `publishesNoTotalWithoutTheRowsOfAChildThatCameAndWentWhileTheStreamWasPaused`.

[R74](R74-backlog-applied-as-one-transaction.md) has since limited the merging to tables that have had a child.
