# R86: AS OF refused a plain view at a timestamp at which it was read

**Found by** an independent model-run test of the gateway's recent fixes. A plain view that was created while an unrelated view backfilled got `42P01` for every timestamp until the backfill's end.

**Cause.** The check that a plain view existed asked whether its catalog version was active. A read needs it only to be committed.

**Fix.** If the version was not active, the gateway asks the sequencers for the newest version that was committed at the timestamp.

**Cost.** One more request to the sequencers' leader for such a read, with the new message type 244.

**Test.** `DroppedRelationReadTest.readsAPlainViewThatWasCreatedDuringABackfill`.
