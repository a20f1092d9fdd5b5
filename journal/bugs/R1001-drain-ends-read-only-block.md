# R1001: a drain onto a successor ended read-only blocks

**Found by** an independent model-run test of the fix of [R421](R421-read-only-block-loses-timestamp.md).

**Symptom.** After both workers of a group were drained onto spares, an open `READ ONLY` block got `57P03`, although no worker had restarted.

**Cause.** A successor's undo logs begin at its checkpoint. Only a rescaling waited for the held timestamps, and the repair of a group did not.

**Fix.** After each repair, a group in which no remaining replica can read the held timestamps keeps one of those that would leave. That covers drains and the moves that spread replicas over zones. A straggler is not kept.

**R1261.** An independent model-run test of that fix paused the kept worker for 3 s, which removed it, since only responsive workers have a status. A silent worker now stays until it counts as dead.

**Cost.** Such a drain waits for up to 10 minutes.

**Test.** `HeldTimestampTest.drainsAllWorkersOntoSuccessorsOnceTheEarlierBlocksHaveEnded`.
