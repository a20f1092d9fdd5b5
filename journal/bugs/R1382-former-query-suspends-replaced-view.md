# R1382: a replaced view is suspended for its former query (open)

**Found by** an independent model-run test of schema changes. Release 0.2.0 has it too.

**How it shows.** One transaction replaces a self-join by a plain scan, and inserts 6,000 rows. It commits, and the view then reports `limit_exceeded` for a join that it no longer has, until `REFRESH`.

**Cause.** The old operators still get the changes of the timestamp that adopts the plan, as in [W1380](W1380-drop-not-null-corrupts-feed.md). A failure names the views of the stopped operators, in whichever plan.

**Not fixed, and not attempted in code.** A view that only moves to other operators gets that timestamp's delta from the old ones, so only those that feed nothing but replaced views could be skipped.
They share scans and exchanges with the others, and failures that 0.2.0 has logged for them must still replay. A mistake there is a wrong delta, in place of a suspension that `REFRESH` ends.

**Test.** `FormerQueryLimitTest.keepsTheViewIfTheReplacementInsertsTheRows`, an expected failure.
