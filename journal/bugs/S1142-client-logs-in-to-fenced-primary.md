# S1142: A Java client logs in to a fenced synchronous primary

**Found by** an independent model-run test of W840's fix, from reading the code.

**How it shows.** After the promotion, a new client ran bounded reads on the old primary, under users and passwords that the new one may have changed.

**Cause.** Its login was the only one whose catalog read did not confirm that the archive has no fence.

**Fix.** It uses the same read as the other logins.

**Cost.** 100 to 200 ms for each connection, in the synchronous mode only.

**Test.** `StandbyIT.refusesClientLoginToFencedSynchronousPrimary`.
