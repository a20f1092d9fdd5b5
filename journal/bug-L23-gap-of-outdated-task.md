# L23: an outdated task saved a gap that was already decided

## How it showed

Found by a reading of the code during an independent model-run test of the connectors. A task that still ran under an old revision
could save a gap with that revision. An earlier `ACCEPT GAP` or `RESNAPSHOT` of a later revision then counted as the operator's
decision on it.

## Cause

A gap is ordered against requests by the revision of the task that finds it.

## Fix

A task saves a gap only if the newest catalog still has its definition. Otherwise its successor finds the gap again.

## Cost

One read of the catalog for each gap.

## Tests

`SavedGapTest.savesNoGapUnderAnOutdatedRevision`.
