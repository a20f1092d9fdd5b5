# R1203: during a stall, `/v1/query` refused a query of the status

**Found by** an independent model-run test of the SQL fixes. It was a rest of R888.

**Cause.** A request's reply has a timestamp, which was acquired under its freshness bound whatever the queries read.

**Fix.** A request of only status queries takes the newest published timestamp. Its `min_timestamp` still applies, so that a client's timestamps never decrease.

**Test.** `StaleDescriptionTest.answersARequestForTheStatusWhileItsBoundIsExceeded`.
