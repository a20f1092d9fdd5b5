# R337: a standby restarted a rebuild that had failed on the primary

**Found by** one schedule of `ArchiveSimulationTest.promotesStandbyAfterFaults`: "the standby views contradict the checksum".

**Cause.** A standby with lower limits had suspended a view by itself, which no control record logs. The primary refreshed that view and failed it in the backfill. At that record both failures count as logged,
and a view kept the cause with the lowest id, which was from before the refresh. So the standby restarted the rebuild and stayed on the old catalog, while the primary activated the new one.

**Fix.** A logged failure of a rebuild replaces an earlier cause, from semantics revision 4 on. Preferring the later cause as soon as it is known would be wrong: replicas learn of unlogged failures at different times, and would build different graphs.

**Test.** `ShardTest.endsARebuildAtItsLoggedFailureDespiteAnEarlierUnloggedOne`.
