# S5: a gateway's fast clock makes revoked tokens valid again

**Found by** an independent model-run test of durability, with one gateway's clock 2 hours ahead.

**How it showed.** Revoking any token on that gateway made the user's other revoked tokens valid on all gateways.

**Cause.** A revocation deleted the user's expired revocations from the catalog, and judged their expiry by the local clock. A slow clock also accepted expired tokens.

**Fix.** Revocations are deleted by the strict timestamp of the catalog that they change. Tokens are issued and expire by the later of the local clock and the
cluster's timestamp; the timestamp alone lags after an outage. So no gateway accepts a token whose revocation has been deleted.

**What remains.** A fast gateway refuses tokens early, and those that it issues end later than `ttl_seconds` asks, at the `expires_at` that it reports. Issuing by
the cluster's timestamp would make that gateway refuse its own tokens.

**Test.** `CredentialLifetimeTest.forgetsARevokedTokenOnlyOnceTheClustersTimestampHasPassedItsExpiry`.
