# Plan changes and exploding views

The end of a backfill and the failure of an operator have since become control records; see [control-records.md](control-records.md).

## Backfill

A new view must be filled from existing state without stalling the others, and both replicas of a shard must switch at the
same timestamp, even if one of them is restored from a checkpoint halfway.

| Option | Verdict |
|---|---|
| Read a pinned snapshot and buffer the live changes | The buffer is unbounded, and a restored replica has no such snapshot. |
| Let every operator replay its output | Shares the most state, but a join's output has no key to order a scan by, and each operator needs code of its own. |
| A cursor over base tables and aggregates, with the operators in between duplicated | Chosen. |

A live change passes to the new operators only if its position is below the cursor, so they always hold the result for a
prefix of the rows. Positions are content hashes, and the range of each step follows from row counts alone. Sources are read
smallest first, because an exchange rate that arrived last would join with all of its facts in one step.

The cost is that a view over a large existing join duplicates that join until the switch.

Measured beside the 250 treasury views at scale 0.1, on 4 shards with 1,500 transactions per step (4.3 ms at the median):

| New view | Steps | Longest step | State afterward |
|---|---|---|---|
| Sum and maximum over postings, accounts and customers | 55 | 124 ms | about 700 MB more |
| Sum over one product's accounts | 30 | 75 ms | about 20 MB more |

The first attempt at the first view never finished. The join that its sum and its maximum share was planned with every
column, the balance included, so each balance update emitted all postings of its account again. Shared subplans now keep
only the columns that their consumers read.

The shards agree on the end without stored state: a finished shard tells shard 0 at every step, and shard 0 announces the
switch in the step in which it hears from all. That takes three stages, fewer than most plans have anyway.

## Failures

A cross join of two large tables must fail its own view, on both replicas at the same timestamp, and must not fail again
during recovery.

The first idea was to count the rows that a streaming join emits. That count is not deterministic: replicas see different
chunks, with different rows that cancel later. So a many-to-many join consolidates both inputs first, and its pair count is
then a function of the log. It can still stop at a different row on each replica. The notice of the failure travels in the
same payload as the partial output, so no shard publishes anything derived from it.

An operator that only feeds failed views keeps running. Failing it too would free more state, but a new, healthy view that
shares the operator would inherit the failure.

## Evidence

Random plans of all operators on two replicas, with payloads taken from either, plan changes, restores and rescaling, agree
with nested-loop evaluation at every timestamp. The test passed on its first run, which was suspicious, and it did miss two
bugs that other tests found: an ad hoc `count(*)` returned its empty row and the retraction of it, and a combine let
rows of weight 0 through. Both were outside what it compared: queries, and rows without effect.

6,000 further seeds pass. Of six planted bugs, the default 120 seeds caught three: a gate that is one range early, a window
range that is one row short, and an extremum that is never rescanned. The other three need larger groups or a rarer plan: a
late refill of the top-k reserve, an interval search that starts too late, and joins that get a table's chunk in the wrong
order. `ShardTest` catches each of those; the test for the last was added because nothing else did.
