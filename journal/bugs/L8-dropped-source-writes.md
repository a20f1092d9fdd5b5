# L8: a dropped source still wrote

## How it showed

Found by an independent model-run test of the connectors. `BEGIN; DROP SOURCE; TRUNCATE; CREATE SOURCE; COMMIT` left 608,193 rows for
600,000 records, and an older upstream value replaced an `UPDATE` that followed `DROP SOURCE`.

## Cause

A source checked only its gateway's cached catalog. The sequencers refused its segments as stale after the drop, but the gateway
submitted them again, because their tables still existed. The fence in the producer's sequence came up to 500 ms later.

## Fix

Each segment and chunk carries its source's id, and the gateway fails it under any catalog without that source. Only the fence itself
has no id. This also stops a late transaction that would hide a dropped source's tables.

## Cost

None.

## Tests

`DisconnectedGatewayTest.appliesNothingOfASourceAfterItsDrop`.
