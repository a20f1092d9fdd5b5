# `AS OF` after a restore

## Problem

Reads of the past use undo logs in memory, which begin at the restored checkpoint. After a lost group, a full restart or a
quick rolling restart, the promised 60 s were refused for up to a minute. Rescalings, drains and rolling restarts each waited
65 s to avoid that. The simulation accepted the refusal for every `AS OF` read, and so never showed it.

## Options

None but the last was built; the costs are estimates from the measured sizes at the peak load.

| Option | Cost in every healthy second | Cost after a fault |
|---|---|---|
| Save the undo logs with each checkpoint | 57 MB/s before replication. They refer to row ids, which differ between replicas and shard counts, so each entry also needs a cache miss for its key. | Loading 3.7 GB |
| Restore a checkpoint that is 60 s old | None | A minute more of replay |
| Run a second layout from an old checkpoint on demand | None | Twice the memory, and a replay about as long as the window |
| Add the tables' deltas to the feed history | About 25 MB/s before replication, and encoding 1.2M rows/s on each replica | Small |
| Views from their feed history; a table alone from an old checkpoint | Two older checkpoints stay on disk | Only for the relations that are read |

A table needs no exchange to be replayed, because all changes are row-local: each shard decodes all input and keeps its own
rows. `lockstep.missed_updates` only grows and holds each row's timestamp, so a filter is enough.

## Details that mattered

- A filter that can fail must run after the history is subtracted. The present rows may make it fail where the past ones do not.
- A view's history is stored for 65 s even if its retention is shorter; only feeds are held to the retention.
- Keyless rows lie on other shards in a replay, so one scan never mixes live and replayed shards, or two checkpoints.
- Reading the history one page after another took 8 to 11 s at 15,000 transactions/s. Sums commute, so intervals are read at once.
