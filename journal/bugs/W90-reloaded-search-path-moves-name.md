# W90: a reloaded search path gives a copied name to another object

**Found by** an independent model-run test of the connectors, which checked the fix of R113.

**Symptom.** A script created `v2.orders`, wrote a row with the `regclass` of `public.orders`, and reloaded the configuration with `search_path = v2`. The mirror kept `orders`
where the upstream printed `public.orders`, and the source was `running`. It showed on PostgreSQL 15 and 18 with a gateway paused for 2 s, and on 15 without a pause.
Before the fix of R113, the source took a snapshot.

**Cause.** The name is printed with the old search path, and first resolved with the new one. `CatalogIndexes.mayHaveSharedQualifier` counts only the entries in the schemas of the new path.

**Fix.** For an unqualified text, the entries of all schemas count again. Once `search_path` differs from its value at the start of the connection, that check also applies to old objects.

**Cost.** A snapshot if a new or altered object is written with an unqualified name that another schema also has.

**Not tested.** With two old objects, the source does not see a path that is changed and reverted between two verifications, or changed while it is disconnected with a name whose hash it has not saved.

**Test.** `ObjectNameVerificationTest.noticesThatAReloadedSearchPathHasMovedAName`.

**Check of the fix.** An independent model-run test on real processes passed the original case, and confirmed that of the reverted path (W92).

**Superseded.** The source now [refuses such columns](../postgresql-source-signature.md), and this code and its tests are deleted.
