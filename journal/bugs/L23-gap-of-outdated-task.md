# L23: an outdated task saved a gap that was already decided

## How it showed

Found by a reading of the code during an independent model-run test of the connectors. A task that still ran under an old revision
could save a gap with that revision. An earlier `ACCEPT GAP` or `RESNAPSHOT` of a later revision then counted as the operator's
decision on it.

## Cause

A gap is ordered against requests by the revision of the task that finds it.

## Fix

A gap commits only under a catalog that still has its task's definition. Otherwise the successor finds the gap again. A first fix read the
catalog before the commit, which left the interval between the two.

## Cost

None.

## Tests

`SavedGapTest.savesNoGapUnderAnOutdatedRevision`.
