# A day of 1 billion transactions

**The question that one machine cannot answer.** Do latency, memory and recovery time stay flat through 1 billion transactions at the peak? The day needs about 250 GB of log disks,
and the recovery of separate machines is bound by their network.

**Result: the goal is missed.** One run of build 2785a883 on the reference cluster with 15 log nodes: 3,360 s at 299,977 transactions/s. The checks of 7 views and 4,672 feeds held.
The visible p50 was 189 ms, the p99 4,227 ms, and the longest stall 4.8 s. Until minute 46, the p99 of each 30 s was mostly 250 to 700 ms and at most 2,562; then it was 878 to 12,403 ms. The cause is unknown.

| Minute; highest node | 10 | 20 | 30 | 40 | 45 | 50 | 55 |
|---|---|---|---|---|---|---|---|
| Median compute time of a step, ms | 10 | 21 | 14 | 33 | 23 | 222 | 258 |
| Worker cores | 2.3 | 2.6 | 3.2 | 2.5 | 2.8 | 3.9 | 4.3 |
| Resident state, MB | 6,421 | 6,500 | 6,655 | 7,660 | 6,702 | 6,607 | 6,573 |
| Cache, MB | 2,092 | 3,312 | 4,624 | 6,006 | 6,577 | 6,848 | 7,270 |

Afterwards, `count(*)` and `sum(amount)` over all postings had not answered after 70 s.

**The second question.** Where does an aged worker spend its steps, and why was even the young cluster slower than that of [three zones](three-zones.md)? One machine cannot hold this age at scale 1.
The reference cluster is profiled young, and again after 48 minutes of generated history.
