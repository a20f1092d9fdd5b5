# W412: an applied Java transaction is reported as not applied

**Found by** an independent model-run test of the client interfaces.

**How it showed.** An acknowledgment was lost. After a promotion, or after its user was dropped and created again, the commit failed with `PRODUCER_FENCED`, although its row was
stored.

**Cause.** Every refusal counted as covering earlier connections unless it was known not to. Imported records have no stream id, and so looked like another instance's. A new user's
producer has an empty history.

**Fix.** Only a `FinalRefusalException`, which `RetryResolver` creates where the history proves it, covers earlier connections. A record without a stream has an unknown writer. A
producer presents a hash of its user's nonce on each connection, because a new instance of the new user would otherwise make the history look like proof.

**Cost.** Two fields in version 5 of the client protocol.

**Tests.** `ProducerRefusalTest`.
