# H4: large definitions exhausted the sequencers' heap, and grants the workers'

**Found by** independent model-run tests of durability and of resource limits.

**Symptom.** Replacing one view of 3 MB about 85 times ended all sequencers, and again at each start. Millions of grants ended the workers.

**Cause.** A catalog change was charged at most 512 KiB against the rate limit, and the sequencers held each difference in their state and
again in each snapshot. Grants had no limit.

**Fix.** A gateway refuses, with `overloaded`, a change that creates or alters a relation if the retained differences and dropped tables
would exceed 96 MiB. `DROP`, `REVOKE` and changes of users never wait for that; charging full sizes would have delayed them too. The leader
does not refuse the change itself, because a delayed duplicate could be accepted after the refusal. Changes are serialized by their version,
so the gateway's check is exact. A large difference is kept only as its snapshot page.

That alone did not let sequencers start that 5d6bf181 had filled: a start also held the log's entries and a rewritten copy of them. It now
frees each entry as it applies it, and rewrites the log after the snapshot. A cluster that had run out of heap after 114 changes then
started with the same 1 GB. That was one run on real processes; no test measures the peak heap of a start.

All users together have at most 500,000 grants. A catalog that has more still opens, and accepts `REVOKE`.

**Cost.** One more round trip to the leader for each `CREATE`. A starting sequencer answers only after it has written its snapshot.

**Tests.** `LargeCatalogChangesTest` and `DefinitionLimitsTest`.
