# T402: the bound on a pause in publication was raised to the product's value

**Found by** an independent model-run audit of the tests' history. `GatewayPartitionTest` had required a publication every 5 s while a gateway's messages become slow. The bound became 7 s,
and H66 left the known issues, although slow sequencer disks still paused all output for 13 to 18 s.

**Why 5 s cannot hold.** A gateway publishes a timestamp only after its seal is committed, which [W24](W24-foreign-cursors.md) needs. That takes three delayed messages in sequence, so a delay that rises by 2 s pauses the output for 6 s.
With slow disks, the record and the seal each wait for syncs. Only publishing unsealed output would hide the rise, and that would be a wrong answer after a divergent replay. The rest of the pause was an election, which [H66](H66-slow-quorum-reads-close-feeds.md)'s third fix prevents.

**Tests.** Both `GatewayPartitionTest.publishesWithin5Seconds...` tests have the first bound, as expected failures of H66. The test with 7 s stays, so that the pause cannot grow unnoticed.
