# Staged against unstaged settlements

## Problem

A transaction of 200,000 changes delays the transfers behind it for as long as its step takes. Its chunks are uploaded before
its commit, so workers could decode and route them early, and only apply them at the commit.

## Where the step's time goes

`bench --compute-only --scale 1 --threads 8` on an 8-core virtual machine, the mean shard's time in five settlement steps, which
took 30 to 44 ms:

| Part | ms |
|---|---|
| Stage 0: decoding and routing | 1.5; about 0.6 in the four steps without a garbage collection |
| Stage 1: decoding the shares, base tables, first operators | 5.7 |
| Stages 2 to 5 | 7.5 |
| Deferred aggregates and sinks | 4.0 |
| Waiting for other shards, and garbage collection | 16 |

## The experiment

The commit "Experiment: stage a settlement's routing and decoding before its commit" routes and decodes the chunks in an earlier
step, and keeps the decoded changes on their shards. One process on the same machine ran 15 pairs of settlements
alternately:

| Step | Median, ms | Range |
|---|---|---|
| Unstaged | 29.7 | 24.3 to 36.1 |
| Staged: the commit | 28.9 | 24.4 to 44.5 |
| Staged: the earlier step | 2.9 | 2.2 to 33.9 |

## Decision

Settlements stay unstaged. The gain is within the noise, and at most the 3 ms that the earlier step takes. The time goes to
tables, joins and aggregates, which cannot run before the commit fixes the transaction's position in the order. Staging would
also need held changes in checkpoints, their removal when an upload is abandoned, and rerouting when the shard count changes.

The experiment has no network. In a cluster, staging would also move the fetch of the chunks from the log nodes ahead of the
commit; that was not measured.

## Across a network

That experiment had no network. On 4 workers of 8 cores, with the log on two other machines, the step of a 2,000,000-row transaction began 100 to 300 ms later than others, because
each worker first read its half of the chunks. Every later timestamp waited too.

A gateway now tells a group of each chunk as soon as it is saved, and the group reads it during the upload. A chunk's shard is therefore a function of the transaction's first
chunk and its index, and no longer of the timestamp. The staged bytes are only a cache of immutable blobs, so checkpoints, replays and rescaling do not know of them.

`bench --url ... --scale 0.1 --settlement-rows 2000000 --subscribers 500 --duration 40s`, with one log copy, in two alternating pairs:

| ms | Unstaged | Staged |
|---|---|---|
| Slowest other transaction | 942, 542 | 450, 383 |
| Visible p99, with every transaction | 639, 426 | 327, 261 |
| Slowest large transaction, with its upload | 2,167, 855 | 823, 647 |

The first run had busy hosts. The slowest transaction had been 1,177 ms, with three log copies, before the [packed exchange format](exchange-format.md) and the other changes of that day.
The goal of 300 ms is missed: the step itself takes 300 to 350 ms, of which the stages take about 125 and the exchanges, limited by the network's bandwidth, the rest.

These figures are from a prototype that predates the seal. It assigned the small segments by their offset among all bytes, so beside a large transaction one or two shards
decoded them all. They are now divided by themselves.
