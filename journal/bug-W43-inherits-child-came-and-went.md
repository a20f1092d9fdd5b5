# W43: a mirror published a total without the rows of a former INHERITS child

## How it showed

Suspected in an independent model-run test of the connectors, and reproduced by the test below. During a disconnection, a transaction
created a child and moved 600 of 1,000 to it, and a later one dropped it. The mirror published 400, which the upstream's table never had.

## Cause

Children were refused only if the newest catalog showed them. W14's merging applied only to partitioned tables.

## Fix

Partial. A child sets `pg_class.relhassubclass`, which outlasts it. A source merges transactions between verified snapshots if a table
has that flag, and reconnects without sending anything if the flag appears.

`ANALYZE` clears the flag. If that happens before the backlog is applied, the wrong state is still published.

## Alternatives

Merging for every table closes the rest, but makes the tables unavailable after each long disconnection. The version of the table's
`pg_class` row also changes with harmless statements.

## Cost

A table with the flag has the costs of a partitioned one.

## Tests

`TransientHierarchyTest.publishesNoTotalWithoutTheRowsOfADroppedChild`.
`publishesNoTotalWithoutTheRowsOfAChildWhoseTraceAnalyzeHasCleared` shows the open part.
