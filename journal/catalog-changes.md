# The cost of a catalog change

## Problem

Creating `SELECT k, sum(v) FROM t WHERE v > i GROUP BY k` one view at a time killed the sequencers of 0.1.0 at view 1,351, and
again on every restart. Each change put a whole catalog into the Raft log, which had reached 450 MB under a 1 GB heap. The last
statements took 260-280 ms. Every role did work in proportion to the catalog: the gateway planned all views, and each shard
decoded the plan and reconnected all operators.

All times here are from a 32-core machine that other jobs kept at a load of 10 to 90, with six shards per worker.

## Storage

| Option | Verdict |
|---|---|
| Keep fewer whole versions | The log, the network and each shard's decoding still grow with the catalog. |
| Byte-level differences | Node ids were positions in a list, so one new operator changed every later node. |
| Sequencers that understand catalogs | They would depend on the plan module, and a decoding bug would halt all three. |
| **An opaque map, and differences of its entries** | Chosen. 8,000 views left 9 MB on a sequencer's disk and 38 MB in its heap. |

Node ids became stable and sparse. Versions are persistent treaps, written here because a shard needs the difference of two
arbitrary versions in time proportional to that difference.

The old directory opens because the files are now read in blocks, and each whole catalog is compressed before it is kept. The
450 MB logs became 139 MB, and the cluster served after 24 s with all 1,350 views.

## Planning

The optimizer's sharing is global: a further view can change a join that 100 others use. Adding each view to a frozen plan would
be the cheapest, but the plan would then depend on the order of creation, and the treasury's would be worse. So related views form
bounded groups, each planned by the unchanged optimizer, and merged by fingerprint.

- Groups of 512 throughout cost a median of 51-58 ms and a p99 of 125 ms per statement. Groups after the first now have 128.
- Beside the treasury's views, normalizing was 60% of planning. The definitions of recently changed groups are now cached.

## What else grew

The first guess was that storage and planning were the whole problem. Each of these then killed or slowed a run with 1 GB heaps.

| Finding | Size | Change |
|---|---|---|
| A replaced sink's sources were released only at that view's next change, and then after 65 s | 230 kB per statement; the run stopped before 4,000 views | Released in order, within a bound: 18 kB per view |
| A checkpoint allocated scratch arrays for every state table, and charged an unchanged table a full block | Checkpoints of 5-13 s, and a worker died beyond 8,000 views | Shared arrays, and a small charge |
| After a restore each shard decoded its own catalog | 890 MB live, against 550 MB at 8,000 views before it | Decoded catalogs are shared by hash |
| Each table kept its batch buffers on each shard | 367 kB per table with its view | Only 128 recently written tables do: 81 kB |
| Each change visited every table twice | 45% of a worker's samples at 2,000 tables | Only the changed tables |
| Each timestamp flushed every operator | | Only those that input reaches |
| Folded constants have any size | 108 views of 3 MB killed the workers | A limit on definitions |

What remains is about 13 kB of small objects per shard for a table with a view, in a flat histogram. Shrinking it would mean
sharing operators' immutable parts between shards. Instead, DDL that the smallest heap cannot hold is refused. The first limit,
70% of the heap, was wrong: under ZGC a 1 GB worker died at 8,700 tables with views, before reaching it. It is now 55%. With G1's
compressed references the same six shards hold 10,000 in 657 MB, so a local cluster no longer picks ZGC for such a heap.
Starting lists at capacity 0 gained only 1%.

Letting a new sink adopt its predecessor's tables would avoid rebuilding up to 31 sibling views. It was not built: state names, error
counts and failures all belong to the sink.

## Atomic commit

0.1.0 committed the DDL and then the writes. The sequencer command now carries both. The difficulty is that workers vote on a SQL
write's outcome after the commit, and could abort writes whose DDL is final.

| Option | Verdict |
|---|---|
| Make the catalog version depend on the vote | No role could use a version before the workers had run it, so DDL could not rescue stalled workers. |
| Refuse the commit if a written table has changed since it was read | A migration would never commit beside a steady writer. |
| **Pause input, check at the last timestamp, and commit only if no input followed** | Chosen. The vote repeats the check on the same state. Only blocks with DDL and conditional writes to existing tables pay. |

The pause is the leader's local state; the replicated condition alone makes the commit safe. Rows that expire by retention change
without input, so for such a table any later timestamp refuses the commit.

Atomic commits did not end the spurious read errors. A read could also pair its timestamp with a newer catalog, or reach a shard
after the drop. A bounded read could miss a committed version that was still backfilling, because outputs named only the active one.
