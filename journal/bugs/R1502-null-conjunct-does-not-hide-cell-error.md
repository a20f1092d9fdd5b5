# R1502: a NULL conjunct did not hide an overflowed cell from an ad hoc query

**Found by** an independent model-run test of the fix of [W1400](W1400-search-skips-overflowed-cell.md), which extended it from scans to index lookups.

**How it showed.** `WHERE branch_id = 11 AND balance > 0` got `22003` for an overflowed row whose `branch_id` is NULL, while the same view had rows.

**Cause.** A scan treated a NULL conjunct as false only if another was marked as fallible.

**Fix.** Before a scan reports a row's error, it evaluates that row with each NULL conjunct as false.

**Test.** `IndexTest.letsANullConjunctHideAnOverflowedCell`.
