# W85: a scan continued in a generation with another row order

**Found by** an independent model-run test of a recorded history.

**How it showed.** Workers were added, and both replicas of a group died before the new layout's first checkpoint. An open cursor over a table without a primary key ended without an error,
with 4,000 of 283,000 rows missing and as many repeated.

**Cause.** The new layout had started from the rescaling's base, and the rollback restored a newer checkpoint of the old layout into the same shards, which placed the rows differently.
Since [W39](W39-scan-continues-in-other-groups.md), a position named only its shard and group counts.

**Fix.** A position is valid only in its generation, whose replicas all derive from one checkpoint. That also covers a rescaling that returns to earlier counts. The rule applies to all relations, so it needs no
argument about which of them keep their order. A replay for `AS OF` names its own checkpoint, and still needs only equal counts.

**Cost.** Every unfinished scan fails as retryable at a rollback. Before, it did only if the restored checkpoint was newer than its timestamp.

**Test.** `ScanGenerationTest` checks the rule; the tester's script showed the rows.

**Check.** An independent model-run test reran the script once on real processes: the rollback occurred, and the cursor failed instead of returning wrong rows.
