# H30: a sequencer with only replaced peers never rejoined, and one with a full disk showed `caught_up`

**Found by** an independent model-run test of the operator's tools, from reading.

**Symptom.** On an old disk whose other members had all been replaced, a sequencer probed dead addresses for ever. With a full disk it
showed `caught_up`, which invites the restart of another.

**Cause.** A starting member ignored the leader's envelopes, and with them the current roster. `caught_up` depended only on the restart
gate.

**Fix.** A starting member merges the roster of each envelope, and `caught_up` is false from a failed write until the next successful one.

**Tests.** `SequencerFailureTest.rejoinsOnAnOldDiskThatListsOnlyReplacedPeers` and `isNotCaughtUpWhileItsDiskIsFull`.
