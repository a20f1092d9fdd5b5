# R1075: after `ACCEPT GAP`, a snapshot whose last row was lost never ended

**Found by** an independent model-run test of the connectors. It was a rest of W528.

**How it showed.** Retention had deleted the partition with the marked last row. The source was `running`, and its tables stayed unavailable.

**Cause.** The source waited for that mark in every case.

**Fix.** After a loss of records that was accepted within a snapshot ([W1321](W1321-interrupted-blocking-snapshot-ends.md)), the first transaction after the snapshot's rows stands for the mark. The confirmation and the end offsets still apply.
Without a gap it does not, since a connector that was restarted with `snapshot.mode=no_data` also streams after an unfinished snapshot.

**Tests.** `SnapshotEndTest`; `KafkaFormatsIT.endsASnapshotWhoseLastRowWasDeleted`.
