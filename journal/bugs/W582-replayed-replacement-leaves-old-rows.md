# W582: a replayed replacement left views with their old rows

**Found by** an independent model-run test of the fix of H401, before any release.

**Symptom.** After a restart with a smaller heap, replaced views were `running`, and served their old rows on some shards and later `XX000`.

**Cause.** The reservation of H401 fails a sink at the end of a step, so the failure is proposed in the next one. In a replay an earlier failure stays unlogged, and while one is, each step ends by freeing all failed operators. The proposer discards the report of a freed operator, so nobody learned of that failure, and the logged adoption activated a stopped sink. Its view kept reading the former sink.

**A failed attempt.** Skipping the reservation at published timestamps only narrowed this, because a replica learns of the seal up to a second late.

**Fix.** An operator is freed only once its failure is decided, which covers every failure that is reported after a step's last stage. A view whose sink has failed before its activation is registered as empty.

**Test.** `ReplayedReplacementTest`.
