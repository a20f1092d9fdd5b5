# L22: expired rows stayed missing from a mirror without a retention

## How it showed

Found by an independent model-run test of the connectors. After `RESET (retention)`, an upstream update of an expired row with a TOAST
value found no row, and the other expired rows never returned.

## Cause

The source assumed that a table without a retention has every row.

## Fix

An `ALTER TABLE` that resets or lengthens a mirror's retention, or changes its column or zone, raises the source's revision in the same
catalog change. The source then takes a snapshot, after it has verified the upstream's history.

## Alternatives

Comparing the retention in the source misses one that is set and reset between two looks. Treating the statement as `RESNAPSHOT` would
decide a saved gap.

## Cost

One snapshot for each such statement.

## Tests

`ValueTest.copiesExpiredRowsAgainWhenTheRetentionKeepsThem`.
