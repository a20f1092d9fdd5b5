# One shared plan without statistics

## Problem

The treasury's 250 views are 24 families of ten and ten single views. Maintained one by one, they would probe the
40M-row tables over a hundred times for each transfer leg. The hand-written peers merge each family, pre-join accounts with
customers and branches, and aggregate before the exchange-rate join. The planner has to find that from the SQL, for any
schema, and before any data exists: views are created on empty tables, and replicas must agree on the plan.

## Design

Every query becomes left-deep *join chains* rooted at the fact table. Chains with one root are lowered together as a tree.
Before each join the stream is narrowed to what its branch still needs, and whatever is only summed becomes a measure, so
an update of a balance is one row of weight 0. [docs/planner.md](../docs/planner.md) lists the rules.

The only substitute for statistics is the column type: `bigint`, `uuid`, `numeric` and timestamps are taken to have many
values. It decides which dimension is joined first, which views may share a join, and which dimensions are pre-joined.

## What each rule gains by itself

`bench --compute-only --scale 0.1 --disable-rules RULE --profile`, one thread, 15,000 transactions per timestamp. The host's
speed drifts by a third within minutes, so each run without a rule started together with a run with all rules; the gain is
their ratio, for three such pairs. Row counts and sizes are deterministic.

| Rule that is off | Operators | Rows into operators per transaction | State at the end | Gain of the rule |
|---|---|---|---|---|
| None | 219 | 189 | 1.89 GB | |
| `FACTOR_PRODUCTS` | 217 | 385 | 2.38 GB | 2.9x, 3.5x, 5.2x |
| `AGGREGATE_EAGERLY` | 221 | 236 | 2.54 GB | 3.0x, 3.5x, 3.6x |
| `PROBE_TABLES`, which the pre-join needs | 769 | 247 | 4.66 GB | 2.6x, 3.0x, 3.2x |
| `SHARE_CHAINS` | 263 | 279 | 2.68 GB | 1.7x, 2.0x, 2.1x |
| `MERGE_FAMILIES` | 1,334 | 513 | 1.92 GB | 1.2x, 1.4x, 1.8x |
| `PREJOIN_DIMENSIONS` | 218 | 199 | 1.73 GB | 1.4x, 1.5x, 1.6x |
| `ROLL_UP` | 219 | 196 | 1.89 GB | 0.9x, 1.0x, 1.1x |

Merging families gains less than expected, because without it `SHARE_CHAINS` still shares the joins, and only the filters
and small aggregates are repeated. The gain of `ROLL_UP` is within the noise at this scale. At scale 1 it takes the join of
branch balances with regions from 149 to 51 ns per transaction, in separate runs. The runs with all rules reached 187,000 to
291,000 transactions/s.

## The postings' joins: four designs

A join stores its left rows in case the right side changes, and on this hardware that write costs more than the probe.

| Design | Writes per posting | Result |
|---|---|---|
| Left-deep with measures: by account, by customer, by customer again for the watchlist, and two more for debits | 4 | Joins 5.0 µs per transaction at scale 0.1; 96,000 transactions/s; 240 bytes per account |
| Pre-join accounts with the full join of customers and watchlist; each join keeps its own copy | 1.5 | Joins 2.4 µs; 121,000/s while the other operators ran 20% slower; 382 bytes per account |
| One shared index of that pre-join, which balance changes probe too, with the accounts table as their left side | 1.5 | Balance changes: 487 to 233 ns per transaction at scale 1, while the other operators ran 40% slower |
| Also pre-join branches, as the hand-written version does | 1.5 | Not built. It would remove two small joins, about 8% of the time, but needs a second index of all accounts: about 450 bytes per account, and a change of one branch would rewrite 20,000 accounts |

The third is in use. The pre-join costs 150 bytes per account and makes the load slower, so it is limited to dimensions with
a wide key, for which one changed row touches few others.

## Products: an inner aggregate, or a multiplied measure

`FACTOR_PRODUCTS` first rewrote `sum(amount * rate)` to an aggregate below the join with the rates. That applied only if the
rates were joined last. The inventory's `stock_value` joins its prices first, and so stored and exchanged one row for each
distinct quantity. Now the factor multiplies a measure after whichever join supplies it. That needs no inner aggregate, which
removes one from the inventory plan and a stage from `region_liquidity_*`, and it is less code. Throughput did not change
beyond the noise (inventory 291,000 against 280,000; treasury 683,000 against 624,000, one pair on 8 threads). The gains in the
table above were measured with the inner aggregate.

## Smaller changes

| Change | Gain |
|---|---|
| Keep an open predicate as a boolean key instead of folding it into conditional measures | A later branch can still filter: the cross-border join gets 1.0 instead of 2.1 rows per transaction |
| Split `abs`, negation and `CASE` by sign, so that five sums of `amount` share one measure | A stored posting has 6 words instead of 10; state grows by 348 instead of 400 bytes per transaction |
| A join on an aggregate's first key reads that aggregate instead of storing its rows | The counterparty join takes 65 instead of 94 ns per transaction, and four joins have no state |
| Evaluate `LIKE` on a dimension before the join, in a filtered copy | TPC-H Q9's filter, 4.6 µs per order, runs once per part instead |
| Skip a semi join's thresholds while no probed group is large | TPC-H under updates: 14,400 to 18,100 orders/s, in simultaneous runs |

## What failed

- **Wrong guess:** that a probe of a row that an earlier stage had just read would be cached. A step touches far more than
  the 1 MB L2 cache, so the postings' probe of the shared index still misses. Sharing it saved memory, not probes.
- When balance changes stopped passing the exchange by customer, `customer_balance` silently became partitioned by
  (customer, currency), so a lookup by customer would have read every shard. Groups are now partitioned by a leading
  identifier.
- A shortcut in `Combine` let rows of weight 0 through when it dropped their measures. Answers stayed right, but two rows per
  transaction reached the pre-join. Only the row counts in the profile showed it.
- Raising a filter's error in a shared operator would put all ten views of a family in error for one overflowed balance.
  Shared filters and top-k therefore pass errors on, at the price of evaluating the predicate again in the sink.
- A top-k on each shard before the global one seemed to break rescaling, so buckets by hash were used at the price of a stage.
  [thread-scaling.md](thread-scaling.md) has the solution.
- The postings' join still grows by about 100 bytes per transaction: six words for each account, channel, sign and hour. Packing
  the three small keys into one word would save a third, but costs a pool entry per row if a text key is not small. Not built.
