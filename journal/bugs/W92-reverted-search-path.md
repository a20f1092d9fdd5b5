# W92: a name that a reverted search path has printed stays in the mirror

**Found by** an independent model-run test of the connectors, which checked the fix of W90. That fix's journal file had predicted it.

**Symptom.** While the gateway was paused for 3 s, the upstream reloaded `search_path = v2`, wrote a row with the `regclass` of `v2.orders`, and reloaded its former path.
The mirror kept `orders`, which is another table, and the source was `running`. Both tables were older than the source.

**Cause.** `ObjectNameVerifier.checkNewUses` sees the initial search path and an old object, so it does not look for others of that name.

**Fix.** The replication session sets the verifier's initial search path, so a reload does not affect the decoding.

**Check.** An independent test on real processes found correct rows after reverted and permanent reloads, also with empty and quoted paths, roles without superuser rights and a standby; it found W93 and R119.

**Test.** `RevertedSearchPathTest.noticesANameThatARevertedSearchPathHasPrinted`.

**Superseded.** The source now [refuses such columns](../postgresql-source-signature.md), and this code and its tests are deleted.
