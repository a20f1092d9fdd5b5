# R120: the end of an outage shortens the readable history

**How it showed.** `AsOfBeforeUpgradeIT` failed in two of three runs with `timestamp_compacted`. By hand, a timestamp from just before the outage became unreadable
22 s and 35 s after the start, instead of 65 s or more.

**Cause.** `HistoryClock` leaves the catch-up steps out, but counted the timestamp after the last one in full. That one jumps to the sequencers' clock, by a random 0 to 60 s.

**Fix.** It counts like a step. An outage that is too short for any step still counts in full, which is within the promised 60 s.

**Test.** `HistoryClockTest`.
