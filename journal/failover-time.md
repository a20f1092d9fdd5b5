# Elections and reconnects after a cut

## Why an election took three terms

MicroRaft does not reset a member's timer when it grants a vote. The voter knows no leader, so within 50 ms it asks for pre-votes, which even the candidate grants. An election that waits that long for its two fsyncs
is thus replaced by the next. The simulated disks had been too fast to show it.

A member now ignores granted pre-votes for one election timeout after it has voted. The preferred member also repeats its request to a peer that times out later, since that had refused it.

Simulated milliseconds until the next commit, with 5 members and 300 seeds, as p50 / p99 / maximum. Both changes went in together. The repetition was limited to once for each lost leader afterward.

| Disk latency | Lost members | Before | After |
|---|---|---|---|
| 2 ms | The leader | 364 / 513 / 515 | 364 / 415 / 614 |
| 2 ms | And a follower | 365 / 526 / 817 | 365 / 417 / 417 |
| 10 ms | The leader | 524 / 1,029 / 1,536 | 433 / 573 / 624 |
| 10 ms | And a follower | 464 / 1,039 / 1,333 | 442 / 630 / 1,166 |
| 25 ms | The leader | 1,193 / 3,691 / 4,766 | 609 / 876 / 1,056 |
| 25 ms | And a follower | 911 / 3,622 / 4,181 | 680 / 909 / 969 |

## A gateway's clients

All connections of a client began their handshakes at once, so all finished last. Feeds with a minimum interval now reconnect 32 at a time on each thread, and the others bypass that queue.
This helps a client with many feeds; separate clients gain nothing.

| One of two gateways is paused; 3,000 subscribers, TLS, 8 shared cores, one run each | Before | After |
|---|---|---|
| Visible p99 over 14 s | 2,222 ms | 663 ms |
| Visible maximum | 2,581 ms | 1,085 ms |
| Longest gap of any subscriber | 2,654 ms | 2,286 ms |

The goal of 1 s for all clients is missed.

| Option | Why it was not built |
|---|---|
| X25519 without ML-KEM | The hybrid key exchange is 70 to 80% of a handshake's native time on both sides, but dropping it weakens the encryption. |
| An authenticated standby connection | It is the likeliest way to the goal, and doubles the connections and their heartbeats. |
| A silence timeout of 350 ms | It gains 200 ms, and makes a loaded gateway lose its clients sooner. |

## Old cursors

5,000 subscribers with 30 s old cursors were live after 6.3 s, at scale 0.05 and 60,000 transactions/s with TLS. Their handshakes took 2 s, during which no group started. Each partition now gathers by itself,
so the feeds of every timestamp end 0.6 to 1.1 s earlier. All were live after 6.0 s, which is within the noise of these single runs; the goal is 5 s.

The dashboards decide that time. Their group reads 160 MB for each gateway, one page ahead, and applies it on one thread. Workers could consolidate the history for feeds that merge timestamps anyway.
