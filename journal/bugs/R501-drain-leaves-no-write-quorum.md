# R501: A drain leaves no write quorum

**Found by** an independent model-run test, from a lead of the durability test.

**How it shows.** With log nodes down in two zones, a drain was accepted that left running nodes in one zone, and all writes failed.

**Cause.** The check counted running nodes, whereas a write counts their failure domains.

**Fix.** The drain also applies the writers' own rule, `Placement.isWriteQuorum`, to the view that it would create.

**Tests.** `DrainQuorumTest`.
