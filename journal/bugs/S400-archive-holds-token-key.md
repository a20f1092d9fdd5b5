# S400: The archive alone has the key that signs the live cluster's tokens

**Found by** an independent model-run test of backups.

**How it shows.** The original accepted a superuser's token from a cluster that had been restored without its secret.

**Cause.** The key derived only from the user's verifier and password nonce, which every base holds.

**Fix.** It also derives from the cluster secret. Tokens of earlier releases end at the upgrade: accepting them until they expire would keep the hole open, since a token names its own expiry.

**Cost:** token format 2. Programs create their tokens again after the upgrade, and after a change of the secret.

**Tests.** `AccessControlTest.refusesExpiredAndAlteredTokens`.
