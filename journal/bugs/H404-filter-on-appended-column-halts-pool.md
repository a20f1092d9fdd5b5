# H404: a feed's filter on an appended column halted a lagging pool

**Found by** an independent model-run test of pools.

**Cause.** A gateway sends its selection before the pool has reached the replacement that appends the column. `DeltaSplitter` applied the column's index to a narrower delta, on the event loop, and each replay met the same selection.

**Fix.** A key in a column that the delta lacks matches no row. History pages use the same splitter.

**Test.** `DeltaSplitterTest.selectsNoRowByAColumnThatTheDeltaLacks`. There is no stored fixture, because the selection exists only in a running gateway.
