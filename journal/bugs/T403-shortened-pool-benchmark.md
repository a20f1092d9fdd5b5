# T403: the faults of `benchmarks/pools.sh` had been shortened

**Found by** an independent model-run audit of the tests' history. The pool's pause had gone from 29 s to 12 s, its outage from 45 s to 25 s, and the run from 180 s to 120 s, the second time after
a run at scale 1 had suspended a view of the default pool.

**Change.** The script has its first durations again. It passes at scale 0.01 with 50 subscribers on a busy machine.

**A full disk alone does not suspend a view.** At scale 0.02, with a memory budget of 128 MB for each worker, another file took all free space of the cluster's one disk for 45 s while the pool revalued.
Writes waited for that long, no view was suspended, and all checks passed. The suspension at scale 1 may need its larger timestamps.

**Still open.** It has not been run at scale 1, which needs an idle 32-core machine with over 80 GB of free disk. So the cause of that suspension is [still unknown](../pools.md#remaining).

**No expected-to-fail test can show it.** Such a test must fail in one known way, and the two runs at scale 1 failed in two, of which the second's output was lost. The script passes at every scale that a test can have.
A check in `benchmarks/known-slow.sh` would assert a failure that has not been seen twice, and a test that lowers `max_operator_heap` until a view is suspended would only show that limit.
