# The console's structure

## Problem

Every panel rendered on success and did nothing on failure, so any failure left old figures looking current. All views
shared one `EventSource`, whose failure froze them all. The page sorted every row of a view, as JSON text, four times a second.

## Decisions

| Question | Options | Choice |
|---|---|---|
| How to show staleness | An error handler for each cause; or the age of each figure | The age. One timer compares it with 4 s, which covers a dead gateway, a stall, a replay, a lagging source and a slow tab alike. A view's age uses the gateway's clock, because a browser's can be wrong. |
| One feed or one for each card | A feed for each card isolates failures, but shows cards at different timestamps, and a browser allows six connections | One feed. When the gateway refuses or ends it, each view is probed alone and the failing ones are left out. |
| Where the rows live | The page's thread; or a web worker | A worker, which selects the first 200 rows in linear time and posts only those. |
| Resume or snapshot after a break | Resuming replays the whole outage into the tab | A new snapshot. |
| Dead nodes | Remember them in the page; or replicate the list | The sequencers replicate it, since `cluster status` and `cluster drain` had the same fault. |
| Signing out | Tokens are stateless | The user's catalog entry lists revoked tokens until they expire. |

## A wrong first version

`cluster drain` first reported any log node that was down as drained. After a leader change every node is down until its
next heartbeat, so a healthy node could have been declared safe to destroy. It now also needs 60 s of silence and a finished repair.
