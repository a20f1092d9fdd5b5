# H35: feed history that filled the log disks stopped checkpoints and writes

**Found by** an independent model-run test of the operator's tools. A `COPY` of 20 MB under 20 views filled disks of 400 MB. Neither
`DROP TABLE ... CASCADE`, nor the end of the retention, nor a restart helped.

**Cause.** A checkpoint waited for all unsaved history, also of dropped views, and history expired only through a checkpoint. Admission
counts the input, not its deltas.

**Fix.** When an upload or a checkpoint has been refused for lack of space for 3 s, the replica discards what no cursor may need:

- Expired sections go, and the coordinator releases their blobs. Chunks in the manifest of a pending checkpoint are exempt.
- An unsaved section is encoded again without the views that are dropped or past their retention, and its partial upload is released. An
  expired section stands for those views, so their readers get `cursor_expired` and never an empty delta. The manifest's format is unchanged.
- A replica whose buffer is full cannot reach the `DROP`, so it uses the drops that its record stream has seen ahead. If one chunk has filled
  the buffer, it also computes the timestamps without input, which lets the retention pass.

The blobs of a writer that has restarted are unknown. Log nodes therefore refuse large history blobs at 96 MB free instead of 32 MB. The
difference is for checkpoints, and for a refused remainder of up to 32 MB of history. A history file that is over 15/16 garbage is compacted
without waiting for the fence, because a few live blobs kept the released ones on disk.

**Cost.** A cluster with full disks has 64 MB less for history. Up to a sixteenth of the history is copied once before it expires.

**What remains.** More disk space is still the only remedy in two cases. In the first, the next checkpoint needs more than 64 MB, and the
rest of the disks holds history that a checkpoint lists or a restarted worker wrote; dropping the changed tables also ends it. In the second, the
backlog of history exceeds a third of the worker's heap, and the worker restarts after a `DROP` that lies thousands of timestamps ahead.

**Tests.** `FullLogDisksTest`, all but its first test.
