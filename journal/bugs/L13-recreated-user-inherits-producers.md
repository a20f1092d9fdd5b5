# L13: a recreated user inherits producers, and revoked tokens return

**Found by** an independent model-run test of the clients.

**How it showed.** After `DROP USER` and `CREATE USER`, the new user's first transaction under an old producer id got the dropped user's reply and was not
applied. Setting an unchanged SCRAM verifier again made a revoked token valid.

**Cause.** Producer ids were qualified by the user's name alone. The token key derived from the verifier alone, and `PASSWORD` emptied the list of revoked tokens.

**Fix.** A producer id is qualified by the name and the nonce that `CREATE USER` draws. The token key includes a second nonce, drawn whenever a password is set;
the first alone would let tokens return when a verifier is changed and changed back. Stored users have neither nonce, so their sequences continue and their
tokens stay valid.

A dropped user's nonce is no longer in the catalog, but a superuser must be able to list and retire its ids. `ProducerIds.listUserPrefixes` finds the nonces in
the sequencers' own list. Retiring `NAME#` as a whole would have banned the name.

**Cost.** 17 more characters in each stored id, which error messages show, and 16 bytes for each user in catalog format 4. A user that an earlier release
recreated keeps what it inherited.

**Tests.** `ProducerStreamsTest.givesARecreatedUserItsOwnProducers` and `CredentialLifetimeTest.keepsATokenRevokedWhenItsVerifierReturns`.
