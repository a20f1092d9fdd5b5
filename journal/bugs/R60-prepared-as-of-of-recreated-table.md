# R60: a prepared query with `AS OF` had the newest column types

**Found by** an independent model-run test of the protocol fixes, as a lead.

**How it showed.** After `x` was recreated with another column type, a prepared `SELECT n FROM x AS OF` an earlier literal got `0A000`. 5d6bf181 refused it with `42P01`.

**Cause.** The description used the timestamp's catalog only if the newest one failed.

**Fix.** It tries the timestamp's catalog first, which costs each such Parse a catalog lookup. With a parameter as the timestamp, the description still has the newest types.

**Test.** `DroppedRelationReadTest.preparesAQueryWithTheColumnTypesOfItsTimestamp`.
