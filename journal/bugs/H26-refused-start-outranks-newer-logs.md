# H26: after a refused start, old sequencer logs outranked newer ones

**Found by** an independent model-run test of the operator's tools.

**Symptom.** The sequencers exited on old directories, as documented. With the newest directory back on some of them, an old log was elected
and the cluster never served.

**Cause.** The history check ran after the new leader had committed its term's first entry, which gave the old logs a higher term.

**Fix.** An elected member that has yet to pass the check appends nothing. It folds its unapplied entries into a summary of the timestamp,
the uptime and the log view, and compares that. Without an entry it cannot confirm its leadership, and a deposed leader would halt falsely.
So it resigns, and halts only if it is elected again and still older than the same reports.

Dropping trailing empty entries at a start would also repair affected directories, but is unsafe: such an entry is what commits the entries
before it. Those directories must be emptied.

**Cost.** A refusal takes a few more elections.

**Tests.** `MixedHistoriesTest.takesTheNewestLogAfterARefusedStartOnOldDisks`.
