# The lag of a source that reads a standby

**Problem (R16).** With the primary's clock 120 s ahead and replication stopped, a read with `max_staleness = '2s'` returned a balance that had been replaced 15 s earlier. The lag was the age of the
last replayed commit, whose time comes from the primary's clock.

| Option, by reasoning | Verdict |
|---|---|
| Estimate the offset from the commits' times | A constant delay of replication looks like an offset. |
| `pg_stat_wal_receiver` | It needs `pg_read_all_stats`, shows only the next server of a cascade, and cannot bound the delay of the last message. |
| Refuse standbys | A source would stop after every switchover. |
| **No claim, unless the primary's LSN is known** | Chosen. It uses no clock of the upstream. |

With `primary_host`, `PrimaryMonitor` pairs a published timestamp with a later LSN of the primary. The source claims that timestamp once the stream has reached the LSN, and the standby's catalog has been
verified after that. The monitor has its own thread, since an unreachable primary would otherwise stop the stream for 10 s at each attempt. A standby of an idle primary is now `running`; it used to be `lagging`.

The monitor refuses a server of another system identifier, one in recovery, and one that is behind the standby, as a deposed primary soon is. A busy physical copy of the primary passes those checks.

**Cost.** Bounded reads of a standby's mirror need the option. **Test.** `UpstreamLagTest.measuresTheLagOfAStandbyOnlyByThePositionOfItsPrimary`, which replaces `ProbeTest`.
