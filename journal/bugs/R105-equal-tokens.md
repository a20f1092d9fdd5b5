# R105: concurrent requests got the same token

**Found by** an independent model-run test of a recorded history.

**How it showed.** Of 60 clients that each took a token and revoked it, up to 6 found theirs already revoked.

**Cause.** A token was a function of its user, scope, views and expiry, so equal requests in one millisecond shared it.

**Fix.** The signed payload ends with a random nonce. Nothing reads it, so earlier tokens stay valid.

**Cost.** 11 more characters in each token.

**Test.** `CredentialLifetimeTest.createsDistinctTokensForEqualRequests`.

**Checked** by an independent model-run test on real processes: 240 equal requests of 60 concurrent clients got 240 tokens, and each was refused exactly if its own revocation had succeeded; 32 revocations got the retryable `catalog_conflict`.
