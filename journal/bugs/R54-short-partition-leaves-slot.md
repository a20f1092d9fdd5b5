# R54: `DROP SOURCE` in a short network partition left the slot

**Found by** an independent model-run test of the connectors' fixes.

**How it showed.** Packets were dropped for 34 s around the statement. The retry gave up because the slot was in use.

**Cause.** A retry leaves a slot that is in use, since it may be the original's of a copy. Here the user was the source's own walsender, which lives until `wal_sender_timeout`.

**Fix.** The source remembers the process id of its last walsender, and a retry ends that one. If the source was altered or moved during the same partition, it does not know
the id, and leaves the slot as in R43.

**Cost.** None.

**Test.** `DroppedSourceSlotTest.endsItsOwnWalsenderAfterANetworkPartition`.
