# R201: a replacement that appends a column ends the view's feeds (open)

**Found by** the design of [schema changes](../schema-changes.md), and listed since they were added.

**Cause.** A feed announces its columns once, and a delta retracts rows by their words. With another column or scale, no delta leads from the old rows to the new ones.

**Not fixed, and not tried.** The feed would have to announce new columns or keep projecting the old ones, and a sink would have to alter its target. Either is a new feature. The statement gives a notice, and no subscriber gets a wrong row.

**Test.** `AppendedColumnFeedTest.continuesAFeedAfterAReplacementAppendsAColumn`, an expected failure.
