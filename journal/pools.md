# Pools: views that must not wait for each other

## Problem

All views waited for one step, whose work has no bound. Two FX ticks a second suspended a view that values each of 1M accounts, and at 10M accounts
one tick stalled every view for 15 s. Separate workers alone do not help: a view that needs 3 s for a price that ticks ten times a second never catches up.

## How a pool skips timestamps

| Option | Verdict |
|---|---|
| One step over the input of many records | Rejected. Defaults with `now()`, retention, votes and missed updates depend on each record's timestamp, and 30 ticks of a row would still be 30 fan-outs. |
| Only the tables that its views read, with the default pool's vote outcomes | Not built. It saves memory, but a new view then needs a table loaded into a running pool, outcomes must be retained as long as input, and the pool stops with the default pool's history. |
| **All tables, each record as an ordinary step that ends after the tables; operators only at logged timestamps** | Chosen. A vote is a function of the log, so the pool repeats it as a replay does. Tables, expiry and DDL need no new code. The price is a copy of all tables and two stages for each record. |

The deltas wait in `DeferredDelta`, outside the heap, as the first old and last new row of each key. Joins probe base tables in place, and require that the
table equals the chunks seen so far. The first idea was to undo the tables and apply the sum again, which changes row ids and disturbs overflow sums. It is not needed:
with all tables final, giving every probing join its whole right delta, latest join first, before any scan, is the same delta rule.

## Which timestamps

The leader names them in the record (`PoolStep`), so replicas and replays agree. A pool gets one when it has finished its last. Common timestamps at a fixed interval
were rejected: a pool with 3 s steps cannot compute one each second. A common timestamp once all pools are ready lets a paused pool block reads across two others.
`PoolSchedule` instead gives a pool's timestamp to every pool that has stepped more recently, so each subset meets at the rate of its slowest member, without measuring speeds.
A saturated pool has no gaps in which a restarted replica could gain, so its steps are spaced by half their duration meanwhile.

## Reads, feeds and moves

- A read needs only the pools' lists of published timestamps. A transaction cannot know its later queries, so a skipped timestamp is evaluated from the tables, by the code that serves dropped views.
- A feed over several pools gets a merged stream, so the fan-out is unchanged. A suspension and rebuild between two common timestamps would vanish in that sum; the merger keeps it.
- The catalog keeps one plan, of which each pool runs the nodes that feed its sinks. A plan for each pool would have changed the catalog format and every user of the plan.
- A cursor of the former pool need not be a timestamp of the new one, so history cannot be served from one side. Both compute the timestamp before the handover, the output marks the
  handover, and the gateway reopens the feed there.

## Not built: cursors through a rebuild

A pool that is down for longer than the log retains its input is rebuilt, and refuses its cursors. Publishing the difference needs its state at the last *published* timestamp, which
is after its checkpoint, and records are truncated only as a prefix. The plan: save the records between the checkpoint and the seal as an object, lease their input, restore that state
beside the rebuilt one, and subtract the views.

## Figures

Single runs on 8 cores that other work shared, with a pool of two replicas of 2 threads. They show orders of magnitude.

| Load | Result |
|---|---|
| One rate ticks twice a second under each of three views over 10M accounts | None is suspended, and each equals its query. An unrelated write and read take at most 80 ms, and 60 ms without a view. |
| Single rate changes under each of four views over 10M accounts, which take the pool up to 2.6 s | The unrelated view stalls for at most 50 ms. |
| 420 ticks/s, which revalue all 10M rows of a view in every step; no transfers | Lag: median 3.0 s, at most 3.8 s, and 5.0 s just after one replica's restart, which took 31 s. The default pool's longest write and read: 50 ms, and 80 ms while the pool is paused. |
| The same, paused for 15 s | The next strict read returns after 4.7 s. |

## Wrong guesses

- The backfill's pacer was expected to work unchanged. Revaluing the rows already read soon exceeded its largest target of 250 ms, so it shrank to one row a step: 5M rows did not finish in 400 s. Without that bound, and with steps 8 times as large, 10M took 64 s. The two changes were not measured apart.
- Reads run between steps, so a scan of a saturated pool got one page for each step, and one of 10M rows timed out. With gaps of half a step during scans, 3M rows and their query took 29 s; 10M was not repeated.
- A read that is reconstructed from history cannot cross a move. The simulation found that a move can commit during such a read, whose error must therefore be retryable.

## Remaining

- For cursors through a rebuild, the old state could retract all rows while its views are in error, and the new one insert them: gateways already net withheld changes. Their buffers would bound the view's size. Not tried.
- R38 and R64 are limits of the default pool's CPU allowance, which other pools do not have. R63 needs the decoded size of the next chunks, which their compressed sizes do not show. R2 and H18 are unchanged.
- After an `UPDATE` of all 10M rows, a `DELETE` of half and a `TRUNCATE`, a pool with a memory budget of 3 GB answered only after 77 s. Its `DeferredDelta` may have spilled; that was not examined.
- `benchmarks/pools.sh` has not completed at scale 1. A run of 180 s suspended a default pool's view for `max_operator_heap`, probably after filling its 80 GB disk. A run of 120 s had not ended after 330 s, and its output was lost,
  so the cause is unknown: the backfill under 420 ticks/s, the pool's restart or the final comparison.
  At scale 0.03 on 8 busy cores it passes, with p99s of 103, 76, 56 and 61 ms for the idle, backfilling, revaluing and stopped pool. That pool was never saturated.
