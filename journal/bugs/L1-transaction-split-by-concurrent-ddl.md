# L1: a transaction beside DDL with writes was applied in part

**Found by** an independent model-run test with a history checker.

**Symptom.** Writers inserted into `debits` and `credits` in one transaction while a session ran `DROP TABLE debits; CREATE TABLE
debits ...; TRUNCATE credits` in one block. Credits without debits remained. `REVOKE` with `TRUNCATE` left the revoked user's rows.

**Cause.** A catalog change's writes are the first entry of their timestamp, and its catalog takes effect at the end. Other input of that
timestamp thus ran after the `TRUNCATE` and before the `DROP` or `REVOKE`.

**Fix.** The leader gives a change that has writes and invalidates input a timestamp of its own. Input that already waits takes one
timestamp first; otherwise a script of such transactions would refuse the same input as stale again and again. The state machine is
unchanged, so old Raft logs replay with their original outcome. Transactions that were split earlier stay split.

**Cost.** Such a transaction waits for one more timestamp when other input waits.

**Test.** `SequencingTest.admitsNoInputAfterTheWritesOfAnInvalidatingCatalogChange`.
