# W13: one Run in the console applied a write twice

**Found by** an independent model-run test of the console. A relay closed the connection in place of the reply. The page said "Completed", and the debit was applied twice.

**Cause.** Chromium sends a POST again when a reused connection closes without a reply, and `/v1/sql` could not recognize the copy.

**Fix.** The console takes a single-use ticket before each run. Any gateway redeems it at its issuer before it runs the script, and answers `outcome_unknown` if that fails.
A request with a ticket that is refused before the redemption, as with 401 or 503, gets `outcome_unknown` too, since its first copy may have run. A review of the fix found that case.

| Option | Verdict |
|---|---|
| A request id that each gateway remembers | Behind a balancer, the copy reaches another gateway. |
| Send the response's headers before running | They can be lost too. |
| Run only on a new connection | Chromium also repeats requests on connections that it opened in advance. |
| A producer for each tab | Producer ids never expire, and a `SELECT` would need a write. |

**Cost.** One more request for each run.

**Test.** `faults.test.js`: "applies a write once if the browser sends it again"; `HttpReconnectTest.reportsAnUnknownOutcomeUnlessTheRequestHasRedeemedItsTicket`.
