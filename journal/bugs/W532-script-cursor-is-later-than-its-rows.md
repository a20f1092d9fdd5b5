# W532: a feed from a script's cursor missed the changes after the script's rows

**Found by** an independent model-run test of the clients: `SELECT ...; UPDATE ...` on `/v1/sql` returned the query's rows with the commit's cursor.

**Cause.** A reply has one cursor, that of the latest read or commit. Two reads at different timestamps had the same effect.

**Fix.** The cursor is resumable only if every result has its timestamp. Otherwise `min_timestamp` still accepts it, and a feed refuses it.

The finder's script does not look at the feed's status, so it takes the refusal, which its report proposes, for a feed without changes, and still exits 1.

**Test.** `FeedDefinitionTest.continuesAScriptsResultsOnlyIfAllHaveItsTimestamp`.
