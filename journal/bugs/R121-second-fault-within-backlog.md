# R121: a second fault while the workers computed the input of an outage

**Cause.** A new leader counted only its own timestamps, and took the workers for merely slow, so it refused input after 64 timestamps. And the backlog had
no checkpoints, so a restarted worker repeated all of it.

**Fix.** A leader that finds more input ahead of the workers than any leader admits without an outage treats that as one. The pacer flags
[checkpoints within buffered input](../outage-buffer.md).

**Tests.** `WorkerOutageTest.acknowledgesInputUnderALeaderThatIsElectedWithinTheBacklog` and `checkpointsWithinTheBacklog`.
