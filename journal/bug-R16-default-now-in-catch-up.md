# R16: `DEFAULT now()` was in the past while timestamps caught up

**Found by** an independent model-run review of the promises.

**How it showed.** After an outage of 6 hours, a change-stream insert into a table with a retention of 1 hour was acknowledged, and had expired seconds later.

**Cause.** The workers compute such a default, and knew only the commit timestamp.

**Open.** No option keeps both the row and the promise that a change stream's `DEFAULT now()` is its commit timestamp, without stalling writes.

| Option | Verdict |
|---|---|
| Give the default the sequencers' clock while a timestamp is over 2 s behind it | Built and undone. It broke that promise after every short outage, and an independent history checker reported 862 wrong results of two views in a run with a pause of all sequencers. |
| The same, only for a retention's column, and only if the row would expire during the catch-up | Not tried. It still breaks the promise, in fewer cases. |
| Admit no input until the timestamps are current | Writes would wait 45 s for each day of the outage. |
| Compute the default on the gateway | It cannot know when its submission commits, and a retry would have other content. |

The first option's tagged field in the sequencers' commands and records remains, because R48's fix reads it.

**Test.** `CatchUpDefaultTest`, which is expected to fail.
