# H414: savepoints are not counted, and end the gateway

**Found by** an independent model-run test of resource limits.

**How it showed.** About 300 sessions with 9,000 savepoints each exhausted the heap, without a refusal.

**Cause.** Each savepoint had three maps of settings, and reserved nothing.

**Fix.** Savepoints reserve the user's query heap, and share unchanged settings. `search_path`, which each one retains, has at most 4,096 characters.

**Tests.** `SessionResourcesTest.countsSavepointsAsQueryMemory`.
