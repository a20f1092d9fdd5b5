# H17: Java reads stay on a failing gateway

**Found by** an independent model-run test of the clients.

**How it showed.** With one gateway cut off from the sequencers only, every strict read timed out after 30 s. With an `execute` outstanding on a paused gateway, all reads
waited 17.6 s.

**Cause.** A heartbeat reported only the time since the last publication, and that gateway still published. A connection cannot leave its gateway while a statement is
outstanding, and reads shared it.

**Fix.** A heartbeat reports the longer of that time and the time since the gateway reached the sequencers, and is sent on busy connections too during an outage. So reads,
feeds and producers move, with clients of earlier releases as well. With several gateways, `execute` has a connection of its own.

Moving after any retryable failure was rejected: a view that is unavailable on all gateways would make its reader drop the connection, and every other read on it, again and again.

**Cost.** One more connection for a client that both reads and executes.

**Tests.** `ClientFailoverTest` and `GatewayPartitionTest`.
