# W1105: an index hid the error of a row beyond a `LIMIT`

**Found by** `RandomQueryTest` at seed 513, and an independent model-run review of the tolerance that the test then got.

**How it showed.** `WHERE amount / divisor > 1 ORDER BY amount DESC LIMIT 2` failed without an index, and in a view, but returned rows with one. A large keyed table returned them without an index too.

**Cause.** The search for the first rows of an order evaluates the filter only until it has enough matches.

**Wrong guess.** SQL leaves that open, so the test was first made to accept it. But an index must change no result.

**Fix.** A filter that can fail sees all rows. The test is as strict as before.

**Cost.** `ORDER BY ... LIMIT`, `min` and `max` under such a filter scan the rows that the filter's own indexes leave.

[W1400](W1400-search-skips-overflowed-cell.md) covers a cell that already holds an error.

**Test.** `IndexTest.reportsTheErrorOfARowBeyondTheLimitWithAndWithoutAnIndex`.
