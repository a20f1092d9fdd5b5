# W1503: a search skips a cell that holds an error other than an overflow

**Found by** an independent model-run test of the fix of [W1400](W1400-search-skips-overflowed-cell.md), of which it is the rest.

**How it shows.** After a default of `now()` has failed at its commit, `SELECT max(id) FROM items WHERE amount > 0` returns a row, whereas a scan and a view report the cell's error.
An index also hides the `22008` of an extreme interval's equality (R620), where its answer is PostgreSQL's.

**Cause.** Only overflowed cells have a record. Those of a failed default, of a source's unknown value, or of release 0.1.0 do not.

**Not fixed; no attempt was run.** By reading, each path that writes or restores a cell would have to count errors, also for the chunks of a table without a primary key. That changes the main write path, and there was no time to test it.

**Test.** `IndexTest.reportsAStoredErrorBeyondTheLimit` is expected to fail.
