# H65: the list of released blobs grows while no checkpoint completes

**Found by** a model-run reading of the sequencers' state. The growth is shown in the simulator; no sequencer was run until its heap was exhausted.

**How it shows.** With room for half of a 12 MB checkpoint, the list had 66 ids after 2 minutes and 226 after 6. Every snapshot and every garbage fence contains it.

**Cause.** The blobs of an abandoned checkpoint are released, and `SequencerState` keeps their ids until the garbage fence passes them. The fence waits for a checkpoint.

**Not fixed,** and not attempted in code. The list also keeps a late report, as of a paused worker, from listing a deleted blob, so forgetting ids by age or count could complete a checkpoint that cannot be restored.
A fix needs a second replicated fence, for checkpoint parts alone, which changes the sequencers' stored state and commands.

**Test.** `FullLogDisksTest.boundsTheReleasedBlobsOfAbandonedCheckpoints` is expected to fail.
