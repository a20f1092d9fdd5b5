# H361: a growth waited 10 minutes for a worker that had recovered

**Found** once before release 0.2.0, when a worker was killed during a growth. The simulation then reproduced it with a slow worker.

**Cause.** A quarantine ends early only if its worker is seen to be caught up. A straggler that has been replaced has no replica, so it never is.

**Fix.** If only quarantined idle workers are missing for a growth, their quarantine ends 30 s after they were last found behind, at most once in 10 minutes. The pending layout is the
test, since it takes over only when all its replicas have caught up. A shorter quarantine for all purposes was rejected, because a repair would then prefer a slow worker to a healthy spare.

**Cost.** If the worker is still slow, the attempts of [H22](H22-rescaling-restarts-without-bound.md) begin after 30 s instead of 10 minutes.

**Test.** `QuarantineDuringGrowthTest`.
