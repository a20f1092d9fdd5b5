# H913: `cluster start --node-option certificates=...` does not return

**Found by** an independent model-run test of the operator's tools, as a lead.

**Cause.** The command polls each gateway's health without TLS, on the port that it has chosen, for 10 minutes. `http-port` has the same effect.

**Fix.** Both options are refused before anything starts. A local cluster listens on loopback, and its other commands and its URLs have no TLS either.

**Tests.** `CommandLineTest.refusesAnInvalidNodeOptionBeforeItIsRemembered`.
