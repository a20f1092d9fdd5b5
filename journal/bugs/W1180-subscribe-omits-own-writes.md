# W1180: `SUBSCRIBE` in a block omitted the block's own writes

**Found by** an independent model-run test of the clients, as a lead; another reproduced it as W1023. 0.2.0 has it too.

**How it showed.** After `BEGIN; DELETE FROM rates`, a query of a view of `rates` is refused, but a feed of that view was accepted. Its snapshot has only committed rows.

**Cause.** Only queries were checked against the written tables.

**Fix.** Each subscribed view gets the same check, and so `0A000`. A write after the `DECLARE` stays allowed, as for any cursor.

**Test.** `PendingCatalogTest.refusesAFeedThatWouldOmitTheOwnWrites`.
