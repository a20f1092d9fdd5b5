# W49: the console misreported a script's outcome

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** Rows of a `SELECT` before an `UPDATE` were labelled with the time of the commit, and a rolled-back `UPDATE` was listed under "Rows changed".

**Cause.** The reply has one timestamp, and the counts of all statements.

**Fix.** Only a single query is labelled "As of"; a script is "Completed at". The counts of a script that may roll back are labelled as including those statements.

**Cost.** The page does not show the timestamp of each query of a script, or which counts were rolled back.

The reproduction script expects an "As of" label for the script, and fails its set-up without one.

**Test.** `faults.test.js`: "claims no timestamp for rows that a later statement changes...".
