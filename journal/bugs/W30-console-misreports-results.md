# W30: the console misreported DDL and commits, and sorted times as text

**Found by** an independent model-run test of the console.

| Symptom | Cause | Fix |
|---|---|---|
| DDL said "Nothing changed", and an `UPDATE` of no rows looked like any other | Timestamp 0 was taken for no change, and row counts were not shown. | It says "Completed", with the row counts. |
| A script's error hid its commit | W12 | The gateway's error names the commit. |
| Ctrl+Enter pressed twice wrote twice | Only the button ignored a double click. | A second press within 500 ms, without an edit, is ignored. |
| Intervals and timestamps were in text order, and spaces collapsed | Only numbers had a comparator. | `cell-order.js` compares times by value, and text by code point. |

**Tests.** `faults.test.js`: "confirms DDL...", "runs a double press..." and "sorts as SQL does...".
