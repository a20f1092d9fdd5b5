# R1144: A corrupt only base blocks `promote --without-snapshots`

**Found by** an independent model-run test of R584's fix, from reading the code.

**Cause.** A standby read the base before its timestamp in order to narrow the search for its segment.

**Fix.** If that base is corrupt, it searches all consecutive segments. The promoted cluster then writes a new base.

**Test.** `ArchiveRetentionTest.promotesAndContinuesArchiveWhoseOnlyBaseIsCorrupt`.
