# R407: a sink stays failed after its duplicate is corrected

**Found by** an independent model-run test of the PostgreSQL connectors.

**How it showed.** It kept naming a duplicate that no longer existed.

**Cause.** Each attempt committed at the end of the feed's first batch, which still had the duplicate.

**Fix.** After an error that is not transient, the next attempt commits only at or after the timestamp that was published at its start.

**Test.** `RefusedRowTest`.
