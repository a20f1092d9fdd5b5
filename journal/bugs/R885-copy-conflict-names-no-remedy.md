# R885: a conflict that no retry ends asked only for a retry

**Found by** an independent model-run test of the fixes of transactions.

**How it showed.** A transaction had two `CREATE TABLE ... AS`, of which only the first had `AS OF`, and dropped both sources. If the second source had changed since, each attempt got `40001`.

**Cause.** The refusal is right, since the second copy lacks the newer rows. Only the guard of `DELETE` and `UPDATE` named the remedy.

**Fix.** The session adds the remedy to each conflict of a transaction with a copy at an inherited `AS OF`.

**Test.** `AsOfCopyTest.namesTheRemedyOfAConflictThatNoRetryEnds`.
