# W61: `ACCEPT GAP` repeated records behind a slow broker

**Found by** a model's review of the code, and reproduced by the test below.

**How it showed.** A log lost an applied record and got it back. With fetches that took 6 s, `ACCEPT GAP` applied the record again.

**Cause.** The check whether a log has its records back ended after 5 s, and a partition without an answer counted as one without the records.

**Fix.** The check lasts 15 s. If a partition that would be read again has no answer by then, the attempt fails and is repeated.

**Cost.** `ACCEPT GAP` takes effect only once an open Kafka transaction before the position has ended.

**Test.** `AcceptedGapTest.repeatsNoRecordOfALogThatASlowBrokerHasGotBack`.
