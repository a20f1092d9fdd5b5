# W93: a search path that is reverted during a snapshot leaves a wrong name

**Found by** an independent model-run test of W92's fix.

**How it showed.** The upstream had `public.orders` and `v2.orders`. It reloaded `search_path = v2` before a snapshot's `COPY`, and the default after it.
The mirror kept `orders` for `v2.orders`, and the source was `running` (P108).

**Cause.** Only the replication session sets its search path. The session of the `COPY` follows reloads, and `ObjectNameVerifier` sees the same path before and after it.

**Fix.** None has been attempted. The snapshot's transaction could set the verifier's initial search path locally.

**Test.** `ReloadedSearchPathTest.noticesASearchPathThatIsRevertedDuringASnapshot`, an expected failure.

**Closed.** [One signature](../postgresql-source-signature.md) has replaced the tracking of names: the source refuses `reg*` and `aclitem` columns. `UnsupportedTableTest.refusesAColumnThatContainsObjectNames` replaces the tests above.
