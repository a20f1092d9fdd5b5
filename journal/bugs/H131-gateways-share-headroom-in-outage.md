# H131: during a worker outage, each gateway spent the whole headroom

**Found by** pausing four workers that have a memory budget of 96 MB and a spill limit of 64 MB, and inserting keyed rows of 10 KB through two gateways.

**Cause.** While the log buffers input, no poll shows what the other gateways have admitted. Each compared only its own input with the last known headroom.

**Fix.** While the capacity is stale, each gateway gets an equal share of half of the headroom. Equal shares alone were not enough, because views' state is not predicted.

| One run each | Accepted | State of the fullest worker (limit 168 MB) | A `max` view |
|---|---|---|---|
| No outage | 171 MB | 178 MB | Running |
| Outage | 670 MB | 356 MB | Suspended |
| Outage, equal shares | 334 MB | 184 MB | Suspended |
| Outage, equal shares of half | 166 MB | 171 MB | Running |

The count has since [moved to the sequencers](H133-new-gateway-in-outage.md).

**Test.** `WriteAdmissionTest`.
