# Standby clusters

A standby is a [restore](backup.md) that does not end: it imports records instead of issuing timestamps, and has its own layout and checkpoints.

## Decisions

| Question | Chosen | Rejected, on paper |
|---|---|---|
| Checkpoints | The standby's leader rewrites the flags of imported records | The primary's flags. A flag cancels the attempt before it, so a slower standby would never complete one. |
| When to import a record | Once the primary has sealed it, because any view failure at it is committed by then; after 30 segments regardless | At once. The standby could publish rows where the primary publishes an error. Pools other than the default one are not awaited, and a view can also fail only on the standby. So a cursor lists its suspended views, and a cluster in which they ran refuses it. |
| A failure whose id is above the standby's generation | Roll the standby's workers back into a later generation | Renumbering, which would have to rewrite control records. Doing nothing makes shards ignore the standby's own later failures. |
| Closing the primary | A command that turns it into a standby | Closing at every stop. A start would then need the archive. |
| An old primary that sees the fence | Keeps running, and reports the error | Demoting itself. Promoting a standby by mistake would stop production. |
| Writes that wait during a demotion | Are refused. The promotion's catalog change invalidates all earlier input, so none can apply later. | Clearing the leader's queue, which misses delayed copies |

## The synchronous mode

It must be replicated state and not only an option: a leader that restarts without the option would otherwise acknowledge while the archive's last segment still promises that nothing is unarchived.

The first version delayed acknowledgments and seals, on the belief that every read waits for the seal. One of the first 14 seeds showed a client of the fenced primary with a later timestamp: scans of tables do not wait. The same run showed a second
hole, seals with timestamp 0 for an unknown checksum. Delaying strict timestamps would close the first, but the gateways' catalog lease lasts 100 ms, so they wait for the publication instead.

## A false mismatch

In one seed a view failed only on the standby, which dropped its sum, and then moved to another pool. The primary kept the departed view's sum forever, so the checksums had equal scopes and different sums, and the
standby stopped. A pool now drops the sum of a view that leaves it.

## Measurements

One run: treasury at scale 0.01 and 20,000 transactions/s, a directory, and both clusters on 8 cores of a busy machine.

| | |
|---|---|
| Age of the standby's results | Median 1.0 s, maximum 2.3 s |
| `demote`, then `promote` until it serves, after the load | 3.8 s and 5.8 s, with the start of each command's JVM |
| `promote` after a synchronous primary was killed | 5.0 s |
| Median of a single client's `INSERT` | 6 ms, and 200 ms in the synchronous mode, which is two segment intervals |
