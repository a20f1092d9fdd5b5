# H13: a leader that only sequencers reached never resigned, and a reused IP address hid a log node

**Found by** an independent model-run test of network faults.

**Symptom.** With the links between the leader and the other roles cut, nothing committed. After one log node received another's IP address,
gateways never reached that other node.

**Cause.** Raft keeps a leader that its followers hear. A dialer never compared the address in the handshake with the one that it had
dialed, so it could also take one node's inventory for another's.

**Fix.** Every node sends a presence message to all sequencers once a second, or less often in a large cluster. The leader transfers the
leadership to a follower that more nodes have reached for 5 s. A partition in which no sequencer reaches all nodes still stalls the nodes that the leader lacks.

That could be fixed, and has not been tried: `Messenger` could relay through a follower, which would cover requests, records and the coordinator at once. But it needs a route discovery that tells a
cut link from a dead leader, also in one direction, and it would put each relayed node's records on the lane of Raft's own messages.

A dialer closes a connection to a node with another address. Addresses from `--join` are exempt until they are known to be members' own.

**Cost.** One small message a second from each node to each sequencer. Such a partition stalls for about 8 s.

**Tests.** `SequencerFailureTest.transfersTheLeadershipToAMemberThatMoreNodesReach` and
`SocketNetworkTest.deliversToANodeWithAnotherAddressOnlyThroughAnAlias`.
`SequencerFailureTest.commitsWhileEveryMemberLacksALinkToSomeNode` shows the remaining case, and is expected to fail.
