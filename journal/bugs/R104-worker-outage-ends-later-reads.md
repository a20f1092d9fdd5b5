# R104: reads lose their timestamp after an outage of the workers

**Found by** an independent model-run test of a recorded history.

**How it showed.** All workers were paused for 80 s. A block that began 1 s before they resumed got the retryable `57P03` at its second query, 2 s later.

**Cause.** `HistoryClock` leaves out only the steps of a new epoch, which it knows by their numbers. Sequencers that keep running cross an outage on ordinary numbers, which count as real time.

**Fix.** Each step passes its record's `catchUpMillis` to the store. A timestamp that trails that clock by over 10 s counts as the real time since the previous one, and the first of a catch-up as 2 ms.
The last 10 s count in full, so workers that catch up after each slow timestamp still release their undo logs.

**Cost.** If each timestamp with input takes over 10 s, the undo logs keep up to 7 of them instead of those of 65 s. Rows that expire in the catch-up stay there for 65 s.

| Other option | Verdict |
|---|---|
| Use an epoch's numbers for these steps too | They are reserved so that a restored history does not issue another's timestamps (W24). |
| Leave out every distance of 2 s or more | With slow disks or slow workers all timestamps are that far apart, and the undo logs would keep many hours. |

**Tests.** `ReadableHistoryTest.keepsTheLeaseOfAScanWhileTimestampsCatchUpWithoutAnEpoch`; `endsTheWindowIfSlowWorkersCatchUpRepeatedly` and `countsTheRealTimeOfSlowCatchUpSteps` check the bound.

**Check.** An independent model-run test paused all workers of a real cluster for 80 s, once: a block that began before they resumed still read 6 s after its first result.
