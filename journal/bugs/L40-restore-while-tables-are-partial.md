# L40: a restore was no gap during an interrupted snapshot or large transaction

**Found by** a reading of the code in an independent model-run test of the connectors, and reproduced by the test below.

**How it showed.** The upstream was restored while the tables held a part of an automatic snapshot or of a large transaction. The next snapshot published the older state without a gap, which sinks would copy.

**Cause.** A snapshot removed the verified start time when it began to write, and an interrupted transaction led to a snapshot without a verification. Only the end of the log was checked.

**Fix.** The start time and the marker slot stay until the snapshot is complete. After an interrupted transaction, the source first verifies the history from its slot.

**Cost.** A slot that is lost during such a transaction is a gap, as at any other time.

**Test.** `UpstreamFailureTest.stopsAfterARestoreWhileItsTablesArePartial`.
