# H65: the list of released blobs grows while no checkpoint completes

**Found by** a model-run reading of the sequencers' state. The growth is shown in the simulator; no sequencer was run until its heap was exhausted.

**How it showed.** With room for half of a 12 MB checkpoint, the list had 66 ids after 2 minutes and 226 after 6. Every snapshot and every garbage fence contains it.

**Cause.** The blobs of an abandoned checkpoint are released, and `SequencerState` keeps their ids until the garbage fence passes them. The fence waits for a checkpoint.

**Fix.** The list is gone. It also kept a late report from listing a deleted blob, so ids could not simply be forgotten. Under [write leases](../storage-leases.md) a writer's attempts
have consecutive ids, so all abandoned ones together are one gap in its lease, and a commit is refused if it needs an id in that gap.

**Test.** `FullLogDisksTest.boundsTheLeaseTableDuringAbandonedCheckpoints`.
