# L19: a gateway's wrong clock lost acknowledged rows and deleted live ones

**Found by** an independent model-run test of the documented limits.

**Symptom.** With the clock two hours behind, a row with `DEFAULT now()` never appeared in a table with a retention of one hour. Two hours ahead,
`DELETE ... WHERE expires_at < now()` deleted a live row.

**Cause.** `now()` in a write was the gateway's clock, or the timestamp of an earlier query, even one with `AS OF` or a freshness bound.

**Fix.** It is the timestamp of the transaction's strict snapshot, or else of a new strict read. The gateway's newest known timestamp would not do: it
is old after a pause or a partition.

That alone was wrong after an outage: timestamps then lag by up to its length while they catch up, so a row with `DEFAULT now()` would have expired
moments later. During a catch-up the strict read therefore also returns the majority's wall clock, which `now()` takes.

**Cost.** One quorum read in a transaction whose writes use `now()` and that has no strict query before. The value trails the true time by up to the
interval between timestamps.

**Test.** `TransactionModesTest.takesTheTimeOfAWriteFromTheCluster`, `SequencingTest.tellsAStrictReadTheClockWhileTimestampsCatchUp`.
