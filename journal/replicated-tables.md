# Replicating small tables without statistics

## Problem

The treasury plan had five exchanges. The last existed only because rows went to the owner of their branch or currency, were
joined there, and were exchanged again for their aggregate. It cost 2.5 of a step's 20 ms on 4 machines, 15 of 160 ms on 40, and
about 20 of 100 ms on 200. The rows to those joins were a fifth of all exchanged bytes, and one shard joined all rows of a currency
when its rate changed.

Views are created on empty tables, and an `integer` key may identify 7 rows or a billion. So the planner cannot choose a broadcast join.

## Options

| Option | Verdict |
|---|---|
| Plan again when a table grows | The old plan serves during the backfill, so a bulk load would be copied to every shard first. Not built. |
| Pre-join branches with accounts, as the peer does | Would save about 7% of the work. One changed row of a five-row dimension would then rewrite millions of accounts and look up their postings. Not built. |
| Copy the whole table, and move the join's state when it outgrows the limit | The move is unbounded work in one step. Not built. |
| Probe a copy, but still send each row to the owner for storage | No more state, but no fewer bytes, and the rate's fan-out stays on one shard. Not built. |
| Copy keys while the table is small, and never move state | Chosen. |

## Design

A join is linear in its left input, so a left row can be stored on any shard that sees the later changes of its key. Each shard
keeps a copy of the table. A row whose key is in it stays; any other takes the old path to the owner. When the table outgrows the limit
the copy *closes*: all new rows go to the owner, and the copy follows only the keys that it has.

While the copy is open and no key is new, rows on the old path cannot match, so nothing waits for them. Every shard learns that from the
stage 1 payloads, and runs the later operators one stage earlier. An exchange whose stage is still unknown buffers its rows, because
two replicas must send a row in the same stage.

A disagreement about the stage count would stop the cluster. It therefore depends only on the keys of the copies, which are
maintained outside the operator: shards learn of an operator's failure at different moments.

## Results

Two builds took turns on one 8-core virtual machine, five steps or more at a time, with scale 1's branches and counterparties. Their output checksums
were equal. Nanoseconds per transaction, one run of each pair; the second build also lets two aggregates by branch share an exchange.

| | 8 shards, 15,000 per timestamp | 6 shards, 2,400 per timestamp |
|---|---|---|
| Exchange operators | 682 to 547 | 1,128 to 942 |
| Joins | 1,350 to 1,513 | 1,874 to 2,018 |
| All work | 6,697 to 6,725 | 11,499 to 11,442 |

So in one process it gains nothing, where we had estimated 2.5% to 4%. Each shard now has nearly all 700,000 groups of the
balances' join instead of an eighth, and an append takes 130 instead of 95 ns. The gain is the stage and the bytes on a network.
The inventory workload, with large tables under text keys, was 3% slower in one such run, which is within the noise.

## Costs

- The left state of such a join is up to the shard count times as large, and so is its part of a checkpoint.
- A row and its retraction that take different paths never cancel. That happens to the rows that were stored before their key was in
  the table, before the copy closed, or before a rescaling, so it at most doubles the state of that moment.
- Every shard processes every change of a copied key.

## A bug that the random plans found

The size limit was checked only after a key that the copy lacked. Inserting a deleted key again could pass the limit unnoticed,
and a restored replica, which always checks, then closed its copy alone. Two of the first 120 seeds failed; 6,000 passed after the fix.
