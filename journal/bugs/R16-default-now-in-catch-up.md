# R16: `DEFAULT now()` was in the past while timestamps caught up

**Found by** an independent model-run review of the promises.

**How it showed.** After an outage of 6 hours, a change-stream insert into a table with a retention of 1 hour was acknowledged, and had expired seconds later.

**Cause.** The workers compute such a default, and knew only the commit timestamp.

**Fix.** A timestamp that is over 2 s behind the sequencers' clock, or is a step of an epoch, has no input and no catalog change. So the default is still the commit timestamp, and that is current.
Three more changes keep the wait short, and keep the promise that a commit needs no worker:

- The steps are 2 ms apart instead of 20 ms, if the workers keep up. `HistoryClock` counts them as that, so that no scan's lease ends early.
- They do not wait for the workers if those have stalled for 1 s while work waits, or if DDL waits, which may drop a slow view.
- They do not count as backlog.

**Cost.** Writes wait for the catch-up, with `overloaded` after 10 s and `outcome_unknown` after 30 s, as in the outage. A local cluster with 3 sequencers, a time view and 100,000 expiring rows
ran on 4 cores of a machine at a load average of 60. After a day's outage under libfaketime, `cluster start` took 13 s, the first write committed 8.8 s later at a current timestamp, and all 23 reads meanwhile succeeded.
After 3 days, on a busier machine and with a source and a sink, the first SQL block got `outcome_unknown` after 30 s, with a message that no leader had answered; all later writes succeeded, and the sink saw every update.
(That was R41's script, which now fails its set-up, because it expects the catch-up to outlast its measurement.)
An outage of a month should therefore stop writes for several minutes; that was not run. Heavy time views add their own time. If the steps have run ahead of the workers, strict reads wait for those.
Expired rows stay in the undo logs for up to ten times as many steps.

| Other option | Verdict |
|---|---|
| Give the default the sequencers' clock while a timestamp is over 2 s behind it | Built and undone. It broke that promise after every short outage, and an independent history checker reported 862 wrong results of two views in a run with a pause of all sequencers. |
| The same, only for a retention's column, and only if the row would expire during the catch-up | Not tried. It still breaks the promise, in fewer cases. |
| Jump to the clock in one step | Applies all of the outage's expiries at once, and steps of at most 60 s are promised. |
| Compute the default on the gateway | It cannot know when its submission commits, and a retry would have other content. |

The first option's tagged field in the sequencers' commands and records remains, because R48's fix reads it.

**Tests.** `CatchUpDefaultTest`, `CatchUpAdmissionTest` and `ClusterRestartTest.commitsAtACurrentTimestampAfterADayOfOutage`.
