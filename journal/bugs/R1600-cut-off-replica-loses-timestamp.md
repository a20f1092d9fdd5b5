# R1600: a read-only block ends although only one replica has restarted (open)

**Found by** an independent model-run check of a recorded history.

**How it shows.** One replica could not reach the log nodes for 15 s, and then served again. When its peer was killed, an open block got `57P03`.

**Cause.** A replica whose reads fail while a newer checkpoint completes restores that checkpoint, and so loses its undo logs as a restart would (`Replica.repair`).

**Not fixed, and not tried.** It would have to tell a released blob from an unreachable one, and otherwise replay the input.

**Test.** `RestartedReplicaReadTest.keepsTheTimestampOnAReplicaThatWasCutOffFromTheLog`, an expected failure.
