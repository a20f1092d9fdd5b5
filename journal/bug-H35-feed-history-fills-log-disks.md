# H35: feed history that filled the log disks stopped checkpoints and writes

**Found by** an independent model-run test of the operator's tools. A `COPY` of 20 MB under 20 views filled disks of 400 MB, and `DROP TABLE ... CASCADE` did not help.

**Cause.** A checkpoint waits for all unsaved history, also of dropped views, and nothing expires without a checkpoint. Admission counts the input, not its deltas.

**Not fixed, and not attempted.** A section holds the deltas of many views together with the timestamps' headers, so it must be encoded again without the dropped ones. The sections that are already uploaded fill the
disks, and those of a writer that has restarted are unknown, so the log nodes also need space that only this repair and a checkpoint may use. Discarding all history would expire the cursors of
healthy views, whereas more disk space recovers without any loss.

**Test.** `FullLogDisksTest.checkpointsAgainAfterViewsWhoseHistoryDoesNotFitAreDropped` is expected to fail. It also checks that checkpoints resume once there is space.
