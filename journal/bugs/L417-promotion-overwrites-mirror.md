# L417: a promotion overwrites a mirror's only copy of rows

**Found by** an independent model-run audit of the documented caveats.

**How it showed.** The upstream returned from an older copy of its files, and a standby was promoted. The source took a snapshot and had 10 of 100 rows.

**Cause.** A resumed source skipped the check for a restore, because that needs the slot and the slot is another incarnation's. A promotion resumes without an operator.

**Fix.** `HistoryVerifier.checkForeignSlot` reads that slot without moving it. A confirmed LSN at or after the last applied commit proves the history, and a lower one is verified by peeking at the repeated transactions. Without the slot, the source saves a gap.

**Cost.** If the original's slot was dropped, `RESUME` must be followed by `RESNAPSHOT`. Comparing timelines was rejected, since a restored copy of the files keeps its timeline.

**Test.** `IncarnationSlotTest.keepsRowsThatTheUpstreamHasLostAfterAPromotion`.
