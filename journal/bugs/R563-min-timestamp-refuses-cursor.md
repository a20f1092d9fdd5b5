# R563: `SET min_timestamp` refused a cursor from within an error

**Found by** an independent model-run test of the fix of [W408](W408-resume-with-other-pools-in-error.md), which added a suffix. The suffix of suspended views had been refused all along.

**Cause.** The setting had a pattern of its own for cursors.

**Fix.** It uses that of `Cursor`.

**Test.** `ForeignCursorsTest`, in its case of `min_timestamp`.
