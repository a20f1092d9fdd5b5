# H35: feed history that filled the log disks stopped checkpoints and writes

**Found by** an independent model-run test of the operator's tools. A `COPY` of 20 MB under 20 views filled disks of 400 MB. Neither
`DROP TABLE ... CASCADE`, nor the end of the retention, nor a restart helped.

**Cause.** A checkpoint waited for all unsaved history, also of dropped views, and history expired only through a checkpoint. Admission
counts the input, not its deltas.

**Fix.** When an upload or a checkpoint has been refused for lack of space for 3 s, the replica discards what no cursor may need:

- Expired sections go, and the coordinator releases their blobs. Chunks in the manifest of a pending checkpoint are exempt.
- An unsaved section is encoded again without the views that are dropped or past their retention, and its partial upload is released. An
  expired section stands for those views, so their readers get `cursor_expired` and never an empty delta. The manifest's format is unchanged.
- A replica whose buffer is full cannot reach the `DROP`, so it scans the log ahead for drops. If one chunk has filled
  the buffer, it also computes the timestamps without input, which lets the retention pass.

The blobs of a writer that has restarted are unknown. Log nodes therefore refuse large history blobs at 96 MB free instead of 32 MB. The
difference is for checkpoints, and for a refused remainder of up to 32 MB of history. A history file that is over 15/16 garbage is compacted
without waiting for the fence, because a few live blobs kept the released ones on disk.

**Cost.** A cluster with full disks has 64 MB less for history. Up to a sixteenth of the history is copied once before it expires.

**What remains.** History that a checkpoint lists, or that a restarted worker wrote, is still deleted only after the next checkpoint. If that
needs more than the reserve, the remedy is more space or the drop of the changed tables. A replica whose buffer is full of many chunks computes
no timestamps, so its retention does not pass either; dropping views ends that.

**Tests.** `FullLogDisksTest`, all but its first test. `deletesExpiredHistoryThatACheckpointLists` is expected to fail.
