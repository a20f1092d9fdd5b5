# R48: the catch-up after an outage suspended a time view

**Found by** an independent model-run test of the engine, as a lead; it repeated on a real cluster.

**How it showed.** A view with `matures_at <= now()` and a numeric `power` admitted 10,000 rows a second and kept up. After a stop of 30 s it was suspended with "it cannot keep up".

**Cause.** Each step of a catch-up covers 2 s or more, and admits the rows of that interval. `WorkLimiter` allowed time only for changed table rows, and there were none.

**Fix.** In a catch-up step a view may take 75% of the interval that the step covers. A view that is slower than the clock is still suspended, because the catch-up would otherwise never end.
Counting the admitted rows as changed rows would allow only 10 µs for each, which is less than this view needs.

**Cost.** A view that needs over 75% of a shard's time can still be suspended in a catch-up. Several views that are each below that share can together prolong it.

**Test.** `ShardTest.suspendsAViewInACatchUpOnlyIfItIsSlowerThanTheClock`.
