# L5: SERIALIZABLE and READ ONLY were dropped silently

**Found by** an independent model-run test of SQL transactions.

**Symptom.** A serializable block read a balance and overwrote a concurrent update, after an earlier `SET transaction_isolation`, a change of the
session's default, or `RESET ALL`.

**Cause.** Both modes were ordinary session settings, looked up at `COMMIT`.

**Fix.** A transaction takes its modes from the session's defaults when it starts. `SET` changes them for that transaction only, and `RESET ALL`
leaves them. After the first query or write, changing the level or leaving `READ ONLY` gets `25001`, as in PostgreSQL. The startup parameter `options`
now accepts an escaped space, so `repeatable\ read` can be the default.

**Test.** `TransactionModesTest.fixesTheModesOfEachTransaction`, `ParameterTypesTest.readsAnEscapedSpaceInTheStartupOptions`.
