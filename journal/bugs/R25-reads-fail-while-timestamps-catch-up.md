# R25: blocks and scans failed while timestamps caught up

**Found by** an independent model-run test of the operator's tools, after an outage of 3 days.

**Cause.** The readable window, the leases of scans and a worker's lag were measured in timestamps, which then advance by 40 s every 20 ms.

**Fix.** A catch-up step is recognizable by its number and length (`CatchUpSteps`), and counts as 20 ms in all three. Fewer, longer steps would have changed which timestamps of stored
epochs are a cluster's own, and would apply days of expiries at once.

**Cost.** Rows that expire during the catch-up stay in the undo logs for 65 s of real time.

**Test.** `ReadableHistoryTest`.
