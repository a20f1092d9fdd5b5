# R16: `DEFAULT now()` was in the past while timestamps caught up

**Found by** an independent model-run review of the promises.

**How it showed.** After an outage of 6 hours, a change-stream insert into a table with a retention of 1 hour was acknowledged, and had expired seconds later.

**Cause.** The workers compute such a default, and knew only the commit timestamp.

**Fix.** While a timestamp is over 2 s behind the sequencers' clock, its record carries that clock, and the default takes it, as a SQL write does (L19).
It is in the log, so replicas and replays agree. Older records have none, and replay as before.

| Option | Verdict |
|---|---|
| Admit no input until the timestamps are current | Writes would wait 45 s for each day of the outage. |
| Compute the default on the gateway | It cannot know when its submission commits, and a retry would have other content. |

**Cost.** A tagged field in the sequencers' commands and records, within format version 6. Such a default is later than its commit timestamp, so a view
with `booked_at <= now()` shows the row only once the timestamps have caught up.

**Test.** `CatchUpDefaultTest`.
