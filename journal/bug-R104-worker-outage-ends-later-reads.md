# R104: reads lose their timestamp after an outage of the workers

**Found by** an independent model-run test of a recorded history.

**How it showed.** All workers were paused for 80 s. A block that began 1 s before they resumed got the retryable `57P03` at its second query, 2 s later.

**Cause.** `HistoryClock` leaves out only the steps of a new epoch, which it knows by their numbers. Sequencers that keep running cross an outage on ordinary numbers, which count as real time.

**Not fixed.** These options were considered; none was built.

| Option | Verdict |
|---|---|
| Use an epoch's numbers for these steps too | They are reserved so that a restored history does not issue another's timestamps (W24). |
| Leave out every distance of 2 s or more | With slow disks or slow workers all timestamps are that far apart, and the undo logs would keep many hours. |
| Pass the record's catch-up mark and elapsed time to each store | Probably right. It changes which history each replica keeps, and there was no time to test that under faults. |

**Test.** `ReadableHistoryTest.keepsTheLeaseOfAScanWhileTimestampsCatchUpWithoutAnEpoch` is the expected failure.
