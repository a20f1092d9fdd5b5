# H35: feed history that filled the log disks stopped checkpoints and writes

**Found by** an independent model-run test of the operator's tools. A `COPY` of 20 MB under 20 views filled disks of 400 MB. Neither
`DROP TABLE ... CASCADE`, nor the end of the retention, nor a restart helped.

**Cause.** A checkpoint waited for all unsaved history, also of dropped views, and history expired only through a checkpoint. Admission
counts the input, not its deltas.

**Fix.** When an upload or a checkpoint has been refused for lack of space for 3 s, the replica discards what no cursor may need:

- An unsaved section is encoded again without the views that are dropped or past their retention, and its partial upload is released. An
  expired section stands for those views, so their readers get `cursor_expired` and never an empty delta. The manifest's format is unchanged.
- A replica whose buffer is full cannot reach the `DROP`, so it scans the log ahead for drops. If one chunk has filled
  the buffer, it also computes the timestamps without input, which lets the retention pass.

Log nodes refuse large history blobs at 96 MB free instead of 32 MB. The
difference is for checkpoints, and for a refused remainder of up to 32 MB of history. A history file that is over 15/16 garbage is compacted
without waiting for the fence, because a few live blobs kept the released ones on disk.

That first fix left whatever only a checkpoint could free. Each refusal now also starts the coordinator's `GarbageSearch`, which asks the log nodes for their history
and checkpoint blobs, and then the workers for those that they need.

| What stayed | Now |
|---|---|
| Expired history that a checkpoint lists | The coordinator deletes it, and keeps its ids in the topology while a checkpoint lists them. So a replica that restores that checkpoint treats them as expired, and no later one pins them. |
| Older checkpoints, kept for `AS OF` | Dropped once the window has passed the newest. The coordinator reads that one's manifests, since a new leader does not know which blobs they list. |
| Blobs of a restarted writer | Released if no worker, report or checkpoint has them. Input is never listed. For paused workers see [R82](R82-paused-workers-lose-history.md). |
| Blobs in flight at an abandoned checkpoint; a new copy for each retry on a node with space | A write's id is recorded before it is sent, and its retries keep it. |
| History in a full buffer, whose replica computes no timestamp | The time of that stall counts against the retention. Feeds can read the history meanwhile. |
| A quarter of each file, after a log node is added | Near the reserve, the file with the most garbage is compacted, from a sixteenth. A compaction that can finish may use the space down to 8 MB. |

[R77](R77-chain-keeps-deleted-rows.md) is a sibling.

**Cost.** A cluster with full disks has 64 MB less for history. Up to a sixteenth of the history is copied once before it expires. A nearly full node may copy 15 bytes for each
that it frees. The stored topology has a new optional field.

**Limits.** Compaction keeps recent history and checkpoint blobs in files of their kind. A blob that is only in files of copies is not listed, because a copy may be input; it goes with the garbage fence. Data that is still needed and does not fit needs more space.

**Tests.** `FullLogDisksTest`, all but its first test, `LogNodeTest.compactsAFileWithLittleGarbageOnlyOnAFullDisk` and `listsWorkerBlobsThatCompactionHasMoved`.
