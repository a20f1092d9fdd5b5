# W540: A fenced synchronous primary answers strict reads with the old state

**Found by** an independent model-run test of standbys and archives.

**How it shows.** With its only sequencer's disk full, a primary kept returning a balance that the promoted standby had changed.

**Cause.** A read waited until the latest timestamp was archived. If the primary issued no more, that had already happened, so the read never met the fence.

**Fix.** A strict read in the synchronous mode waits until the next timestamp is archived too. That one is committed after the read's start, so the fence came later still.

**Cost:** such a read can wait for one more segment, about 100 ms.

**Tests.** `StalledLogReadTest.refusesStrictReadOfSynchronousPrimaryThatIssuesNoTimestamps`.
