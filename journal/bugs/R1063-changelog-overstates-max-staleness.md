# R1063: the changelog said that `max_staleness` applies to feeds and copies

**Found by** an independent model-run test of the connectors, before any release.

**How it showed.** While a source lagged beyond a session's bound, `SELECT` was refused, but `SUBSCRIBE` and `INSERT ... SELECT` read the view.

**Cause.** The changelog was wrong. Both have always been strict reads, which no source's lag refuses; only `min_timestamp` was extended to them.

**Fix.** The changelog and docs/sql.md say so. The product is unchanged, so the tester's script, which expects the refusal, still fails.
