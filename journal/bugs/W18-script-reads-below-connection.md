# W18: a bounded read in a script went below its connection's own commit

**Found by** an independent model-run test of the clients.

**Symptom.** `/v1/sql` returned the balance from before a transaction that the same connection had been acknowledged.

**Cause.** Only queries were given the connection's highest timestamp.

**Fix.** Scripts get it too. The Java client runs scripts on a connection of their own, so `Execute` carries the client's highest timestamp, in a
trailing field that an older client omits.

**Test.** `ScriptOutcomeTest.refusesABoundedReadBelowTheTimestampOfItsConnection`.
