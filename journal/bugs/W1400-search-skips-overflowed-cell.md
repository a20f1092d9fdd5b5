# W1400: a search skipped a row with an overflowed cell

**Found by** a model-run reading of the fix of [W1105](W1105-index-hides-error.md), as a lead.

**How it showed.** After an `add` had overflowed one `balance`, `WHERE balance > 0 ORDER BY id DESC LIMIT 1` returned a row from a large table, but failed on a small one and in a view.

**Cause.** The searches by order and by index skip rows if no expression can fail, but a cell can hold an error. The reduction of a page also missed one in a sort key that the shards omit.

**Fix.** A search of a keyed table also reads the rows that have an overflowed cell, and a reduction keeps each row with an error.

**Cost.** A shard with over 1,024 such cells of a table scans it. So does a read of a timestamp before the last one lost its overflow.

**Limit.** Other errors in cells have no record; see [W1503](W1503-search-skips-stored-error.md).

**Test.** `IndexTest.reportsAnOverflowedCellBeyondTheLimit`.
