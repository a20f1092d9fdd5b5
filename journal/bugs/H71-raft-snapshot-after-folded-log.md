# H71: a snapshot soon after a restart stopped all commits

**Symptom.** One simulation seed ended with two sequencers electing each other in turn, a third that never caught up, and no new timestamp. No data was lost.

**Cause.** A starting sequencer folds its committed entries into a snapshot at any index. MicroRaft takes its own at multiples of the snapshot interval, and then
sets the head of its log a tenth of that interval back, without checking that it has those entries. If a follower needed one of them, every append of the leader threw a
`NullPointerException` before it had reached the other follower. MicroRaft swallowed the exception.

**Fix.** The fold stops before that last tenth, so up to 300 entries are applied after the election instead. `ClusterRestartTest` restarts at each phase of the interval.

**Wrong guesses.** The alternating leaders suggested the leadership transfer, and the growing files an oversized entry. A trace of the messages showed a leader that sent nothing at all.

**Remaining.** An earlier build may have stored such a snapshot, if it stopped within 300 entries of its own start. A restart of the sequencers ends that stall.
