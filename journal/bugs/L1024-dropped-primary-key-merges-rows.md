# L1024: after the upstream drops its primary key, a row overwrites another

**Found by** an independent model-run test of the connectors, with Debezium 3.7.1.

**How it showed.** Two upstream rows with one id became one row, and the source was `running`.

**Cause.** A record without a key was accepted, for tables that never had one upstream.

**Fix.** The source saves the stream position of the first record with a key, and a later one without is malformed. A source that is created at that position accepts it.

**Test.** `DebeziumValueTest.stopsAtARecordWithoutAKeyAfterOneWithAKey`.
