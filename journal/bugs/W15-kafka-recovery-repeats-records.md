# W15: the recoveries of a Kafka source applied records twice

## How it showed

Found by an independent model-run test of a treasury desk's working day. A source that was `failed` at a malformed record kept
advancing other partitions, so the noted `position` was too low. A deposed leader's short log was saved as a gap, and `ACCEPT GAP`
moved the position back.

## Cause

Each retry applied the partitions that preceded the malformed record in its poll. Any broker's end offset was taken as final.

## Fix

The malformed offset is saved, and only its partition is fetched until it is passed. Before it saves or accepts a gap, the source
confirms the leaders' epochs with the other replicas (`LeaderVerifier`). If one knows a later epoch, the source reconnects through that
broker.

## Alternatives

Comparing with the last record's epoch alone cannot tell a deposed leader from a restored cluster, and says nothing before the first
record of the new leader.

## Cost

A gap is reported only once every running replica answers. Each change of a leader reopens the connections.

## Tests

`KafkaSourceIT.movesNoPartitionWhileItIsAtAMalformedRecord` and `DeposedLeaderTest.findsNoGapInTheShorterLogOfTheOldLeader`.
