# T4: ROLLBACK could fail with a statement timeout

**Found by** the isolation benchmark on an overloaded machine, which then repeated the statement.

**Symptom.** `ROLLBACK` got `57014`, and left its block open.

**Cause.** The timeout ran from the parse to the execution, and was checked before each, so any delay of the session's thread counted.

**Fix.** A short text is parsed without a timeout, and a `ROLLBACK` has none unless it must first determine the row counts of writes that were sent
with it. The benchmark no longer repeats it.

**Test.** `TransactionModesTest.rollsBackHoweverLongTheGatewayIsDelayed`.
