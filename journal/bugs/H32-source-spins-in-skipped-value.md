# H32: a PostgreSQL source hung after a disconnection inside a large row

**Found by** an independent model-run test of H9's fix, which caused it. No release has this bug.

**How it showed.** The connection ended inside a skipped value of a row above 4 MiB. The source stayed `lagging` without an error, and its thread
kept a core busy.

**Cause.** pgjdbc's `PGStream.skip` loops forever at the end of its input.

**Fix.** `ReplicationStream` skips by reading into a buffer of 64 KiB, which throws there.

**Cost.** Skipped bytes are copied once.

**Test.** `UpstreamFailureTest.reconnectsAfterADisconnectionInsideASkippedValue`.
