# R58: a rejection at a reused offset replaces the earlier one

**Found by** a reading of the code in an independent model-run test of the connectors.

**How it showed.** A source rejected two different records at one offset, before and after a truncation. `lockstep.rejected_records` listed only the second.

**Cause.** The table's key is the source, the partition and the offset.

**Fix.** The row's `error` keeps the earlier errors after the new one. Another key column would need a migration of a stored system table and of the views over it, and would add no information.

**Cost.** One read at a connection's first rejection in a partition, and one for each rejection at or below the partition's highest rejected offset. The table's row count is that of offsets, not of records.

**Test.** `AcceptedGapTest.listsBothRejectedRecordsOfAReusedOffset`. As an expected failure it required two rows; it now requires both errors.
