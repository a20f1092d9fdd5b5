# L413: `promote` trusts the synchronous flag of another location

**Found by** an independent model-run test of standbys.

**How it shows.** A standby of a one-time backup of a synchronous primary was promoted without `--discard-after`, and had 1 of 100 acknowledged rows.

**Cause.** The leader marked every exporter's excerpts as synchronous, and counted any location's progress.

**Fix.** Only the bound archive (L412) gets the flag and releases the barrier. While the mode is on, the binding changes only by `--abandon-archive`, and the next archive is synchronous only from that timestamp.
`promote` ignores the flag in a location without an id, where 0.2.0 may have written it.

**Cost:** a synchronous cluster whose location has changed serves nothing until the operator restores or abandons the former one.

**Tests.** `ArchiveBindingTest.marksOnlyBoundArchiveAsSynchronous` and `leavesSynchronousArchiveOnlyOnceAbandoned`.
