# W70: a bounded read could go below what a failed write had shown

**Found by** an independent model-run test of SQL, by reading. It was confirmed in process, not on a cluster.

**How it showed.** A write in a block reads a strict snapshot to report its row count or error. After `ROLLBACK`, the connection's next freshness-bounded read did not require that
timestamp, so it could lack the row for which the connection had just got a duplicate key error.

**Cause.** Only queries and commits raised the connection's seen timestamp. A table is read from the workers before the gateway has necessarily published the timestamp.

**Fix.** The end of every transaction raises it to the snapshot of its writes, and a script passes it to its HTTP or Java connection also if it fails. An error reply carries no timestamp,
so this does not extend to another connection.

**Cost.** Such a read may wait up to 100 ms or be refused, as after a strict read.

**Test.** `BoundedReadAfterFailedWriteTest`.
