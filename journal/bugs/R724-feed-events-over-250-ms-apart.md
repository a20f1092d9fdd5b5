# R724: feed events can be over 250 ms apart (open)

**Found by** an independent model-run review of the promises.

**Cause.** An event says that a timestamp is complete, so none can be sent while the next one is being computed.

**Not fixed, and not tried.** Repeating the last timestamp would break the promise that each is delivered once. Only shorter timestamps would help, which is the speed work of R17.

**Test.** `ReadAvailabilityTest.advancesAFeedEvery250MillisecondsDuringALongTimestamp`, an expected failure.
