# R1342: a paused gateway made another log an internal error

**Found by** an independent model-run test of recorded histories.

**How it showed.** A request presented a ticket whose issuer was paused or cut off. The client rightly got `outcome_unknown`, but the gateway logged an `ERROR`, as for a bug of its own.

**Cause.** The timeout of the call to the issuer had no error code, and so counted as internal.

**Fix.** It is `unavailable`, which the client still gets as `outcome_unknown`.

**Test.** `HttpReconnectTest.reportsATicketsSilentIssuerAsUnreachable`.
