# L17: a sequencer of a discarded history took over, and a surviving one skipped the history check

**Found by** independent model-run tests of the operator's tools and of durability.

**Symptom.** One of five sequencers kept its disk during a restore, was elected later, and replaced the restored log. Separately, after two
of three sequencers were emptied, the third led from its shorter log without a check, and a sequence number was acknowledged twice.

**Cause.** Raft orders logs by term and index, and no message said to which history a log belonged. The history check ran once in the life
of a process.

**Fix.** Every probe and envelope carries the sender's committed epochs and newest timestamp. A peer is ignored, roster included, unless one
of the two logs is a prefix of the other, and a member halts once a majority has diverged from it. A member knows its commit index only as
far as it has saved it, which lagged by up to 64 entries; the first 8 entries of a term, where histories diverge, are now marked at once.

A starting member that finds a majority starting, itself included, closes the current version of the history, and all messages spread that
version. A leader of a closed history resigns, and the next one checks the other nodes' state and begins an epoch.

Rejected: a random group id, because each member creates the first roster itself; halting on a superseded epoch, which stops any member that
missed a full restart; and letting the survivor count restarts, because it can be elected before the second one has reached it. Counting
only empty disks would miss old ones.

**Cost.** About 130 bytes in each envelope. After a majority of the sequencers has restarted, the cluster now needs 2 log nodes and about a
second more, as after a restart of all.

**Tests.** `MixedHistoriesTest.haltsASequencerOfADiscardedHistoryAndKeepsTheRestoredOne` and
`refusesToLeadFromTheShortLogOfTheOnlySequencerThatKeptRunning`.
