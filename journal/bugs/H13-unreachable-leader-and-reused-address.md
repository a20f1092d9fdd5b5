# H13: a leader that only sequencers reached never resigned, and a reused IP address hid a log node

**Found by** an independent model-run test of network faults.

**Symptom.** With the links between the leader and the other roles cut, nothing committed. After one log node received another's IP address,
gateways never reached that other node.

**Cause.** Raft keeps a leader that its followers hear. A dialer never compared the address in the handshake with the one that it had
dialed, so it could also take one node's inventory for another's.

**Fix.** Every node sends a presence message to all sequencers once a second, or less often in a large cluster. The leader transfers the
leadership to a follower that more nodes have reached for 5 s.

That left the nodes that the leader lacks stalled if no sequencer reaches all. `RelayRouter`, below `Messenger`, now relays for them, which covers
requests, records and the coordinator at once. A node whose request is 1 s overdue probes all sequencers. One that is silent, but answers a probe
through another, is alive behind a cut link, and both ends then send through that relay. The binding is renewed every second, ends with the first direct answer, and
expires after 5 s. A dead leader answers no probe, so elections are as before.

- **Fencing** is unchanged. It rests on terms, generations and sources, and a relayed message keeps its source; to a protocol it is only late or reordered.
- **Failure detection** is unchanged for dead and isolated nodes. A node that reaches only a follower counts as alive, as it did after the transfer to that follower.
- **Raft** is never relayed: sequencers do not probe. Presence messages are not either, so the transfer still removes most relays. A relay forwards only while
  its queue is under a quarter of the limit, which leaves the rest to Raft's messages.

A dialer closes a connection to a node with another address. Addresses from `--join` are exempt until they are known to be members' own.

**Cost.** One small message a second from each node to each sequencer. Such a partition stalls the nodes concerned for about 3 s. While a
response is overdue, a node sends each sequencer one more probe a second.

**Tests.** `SequencerFailureTest.transfersTheLeadershipToAMemberThatMoreNodesReach` and
`SocketNetworkTest.deliversToANodeWithAnotherAddressOnlyThroughAnAlias`.
For the relay, `SequencerFailureTest.commitsWhileEveryMemberLacksALinkToSomeNode` and `PartialPartitionTest`. The first test now asserts the transfer itself,
since its commit alone would pass through a relay.
