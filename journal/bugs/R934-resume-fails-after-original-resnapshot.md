# R934: RESUME reports a gap if the original has taken a snapshot since the backup

**Found by** the reproduction script of an earlier bug. The fix of L417 caused it.

**How it showed.** After a restore and `RESUME`, the source was `failed` until `RESNAPSHOT`.

**Cause.** Each snapshot replaces the slot, and only the slot of the restored state counted as evidence.

**Fix.** A later slot of that incarnation counts too. No backup from before the last applied commit has it, and an automatic snapshot creates it only after verifying a later position. If an operator's
`RESNAPSHOT` created it, the copy follows that decision, also where it gave up rows that the upstream had lost.

**Test.** `IncarnationSlotTest.takesASnapshotIfTheOriginalHasReplacedItsSlot`.
