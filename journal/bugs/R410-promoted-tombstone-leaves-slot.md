# R410: after a promotion, a tombstone leaves its replication slot

**Found by** an independent model-run test of the PostgreSQL connectors.

**How it showed.** The tombstone was gone, and the slot retained WAL.

**Cause.** It looked for the slots of the new incarnation.

**Fix.** A tombstone uses the first of its [predecessors](W430-promotion-resumes-paused-sink.md). A paused one has none, so it never drops a slot that an original still uses.

**Test.** `IncarnationSlotTest.dropsTheSlotOfTheOldPrimaryWithAPromotedTombstone`.
