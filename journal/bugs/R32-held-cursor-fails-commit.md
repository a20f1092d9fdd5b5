# R32: an open held cursor failed the commit of a block that was a minute old

**Found by** an independent model-run test of the fixes in SQL sessions.

**Symptom.** A block that fetched from a cursor `WITH HOLD` and inserted for 80 s got `57P03` at `COMMIT`.

**Cause.** The fix of W20 ran the query again at the commit, when its snapshot was no longer readable.

**Fix.** The trial run is part of `DECLARE`, and the commit throws its error. Ignoring an unreadable snapshot was tried first, but would commit
changes that the query's error should prevent.

**Cost.** `DECLARE ... WITH HOLD` takes as long as its query.

**Test.** `RowConflictTest.commitsWithoutReadingAgainAtTheSnapshotOfAHeldCursor`.
