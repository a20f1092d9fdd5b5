# R1440: `demote` starves while named snapshots keep changing

**Found by** an independent model-run test of switchovers, as a lead: under 7 snapshot statements a second, a restart and a switchover took 123 s.

**How it shows.** With two jobs that repeat `CREATE SNAPSHOT`, `demote` took 46 s, and ended only because a base happened to fit between two statements. On a large cluster, one snapshot for each duration of a base suffices.

**Cause.** A demotion needs a base with exactly the current snapshots ([L416](L416-switchover-loses-named-snapshots.md)), and nothing kept them from changing while that base was written.

**Fix.** After a refusal, `demote` holds a lease that lasts 10 s and that each retry renews. While it exists, gateways refuse to commit `CREATE SNAPSHOT` and `DROP SNAPSHOT` with `57P03`, and the leader lets no snapshot expire.
The same script's `demote` then took 9 s, with the start of its JVM on a busy machine. The lease serves only progress: the demotion still compares the snapshots itself.

Refusing in the sequencers was rejected, since the refused request may be the repetition of one that has been applied.

**Cost.** One more quorum read for each of the two statements. They are refused for up to 10 s after an interrupted `demote`, and a snapshot can outlast its retention by the time that `demote` waits.

**Tests.** In `ArchiveBindingTest`, `demotesWhileSnapshotsChangeFasterThanBasesAreWritten` fails without the lease, and also if only the expiry ignores it. `changesSnapshotsAgainAfterDemotionIsInterrupted` has the lease's end.
