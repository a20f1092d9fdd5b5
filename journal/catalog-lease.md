# Binding writes after DDL on another gateway

One gateway acknowledged `DROP TABLE t; CREATE TABLE t ...; INSERT ...`, and a client then wrote to `t` on a second one. That gateway
bound the statement against its cached catalog, so 21 of 60 writes failed with 42P01. Five of them first reported the row count of an
empty table, because the prediction took a dropped table for one that the block had created. `SUBSCRIBE` (6 of 10) and the system catalogs
(8 of 10) were stale in the same way. Tests had missed it: they refreshed the second gateway's catalog in their setup, or only read tables.

| Option | `transfer.sql` with 64 connections, transactions/s | Without the check, in alternation |
|---|---|---|
| A quorum read before each transaction's first write | 1,104, 1,075, 1,118 | 1,416, 1,486, 1,373 |
| A lease of 100 ms, renewed in the background | 1,132, 722, 874 | 841, 741, 763 |

These are runs of 4 s with 1 GB heaps and only the C1 compiler, on 32 cores at a load average of 35 to 50. Compare only within a row.

The quorum read was expected to cost about 1 ms of a commit's 20 or more, and cost a fifth of the rate. The likely cause is that shared
quorum reads wait for a batch interval. `SUBSCRIBE`, `EXPLAIN` and system catalogs keep it, since they are rare.

Writes use the lease, whose cost is below the noise. In exchange, DDL that restricts writes, such as `DROP TABLE` or `REVOKE`, is
acknowledged no sooner than 100 ms after its commit. No result depends on the clocks: the commit checks the tables again.

Binding again after a failed commit was not built. It cannot repair a row count that is already reported, or a COPY whose input is consumed.
