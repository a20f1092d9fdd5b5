# R58: a rejection at a reused offset replaces the earlier one

**Found by** a reading of the code in an independent model-run test of the connectors.

**How it showed.** A source rejected two different records at one offset, before and after a truncation. `lockstep.rejected_records` listed only the second.

**Cause.** The table's key is the source, the partition and the offset.

**Not fixed.** Another key column changes a stored system table and needs a migration, which was not attempted. The source's tables are not affected.

**Test.** `AcceptedGapTest.listsBothRejectedRecordsOfAReusedOffset` is the expected failure.
