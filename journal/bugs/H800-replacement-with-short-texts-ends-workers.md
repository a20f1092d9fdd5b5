# H800: a replacement of views with short texts ended the workers at every start

**Found by** an independent model-run test of the fix of [H401](H401-replacement-with-dependents-ends-workers.md), before any release.

**Cause.** The reservation took the size of the values from the checkpoint's statistics, which count only those of 128 bytes or more. Any other text, UUID or large numeric counted as one word.

**Fix.** `ViewDifference` counts the bytes of every handle in its rows.

**Cost.** It is an upper bound. A column with up to 64 distinct texts is encoded with a dictionary, so such a replacement can get `54000` although its deltas would fit.

**Test.** `ReplacementHeapTest.countsShortTextsInTheDeltas`.
