# W26: a long outage expired every retry reply

**Found by** an independent model-run test of durability.

**Symptom.** After 30 hours of outage, other content under a used sequence number got `already_applied` instead of `sequence_conflict`.

**Cause.** Uptime advanced by the difference between timestamps, up to 250 ms. A catch-up issues a step of 40 s every 20 ms, so uptime ran
12 times too fast.

**Fix.** Each timestamp's command carries the leader's elapsed monotonic time, and uptime advances by that, from 1 to 250 ms. A stored
command without it keeps the old rule, so old logs replay with the same uptime.

**Cost.** The sequencers' file format is version 6.

**Tests.** `SequencingTest.countsOnlyTheRealTimeOfACatchUpAgainstTheRetention`.
