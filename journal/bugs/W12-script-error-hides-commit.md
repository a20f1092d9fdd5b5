# W12: a script that had committed got a plain or retryable error

**Found by** an independent model-run test of the clients.

**Symptom.** `BEGIN; UPDATE ...; COMMIT; SELECT ...` with a refused read got `staleness_exceeded` three times, and was applied three times.

**Cause.** A reply of `/v1/sql` or `execute` has either results or an error, and the error was that of the last statement.

**Fix.** Once a script has committed writes or DDL, any failure is `outcome_unknown`. Its message has the number of committed transactions and the
original error.

**Test.** `ScriptOutcomeTest.givesAPlainErrorOnlyIfNothingIsCommitted`.
