# R217: a pool computes every step that the log names

**Found** before release 0.2.0, in tests of pools that lagged for 30 to 50 s.

**Cause.** A pool's steps are in the log, so that replicas and replays publish the same timestamps. `ALTER TABLE` forces two, because a deferred delta cannot span a change of its table's columns, and a move forces two for the hand-over.

**Not fixed,** and not attempted in code. A replica that dropped logged steps would publish other timestamps than its peer. Forcing fewer, as for `SET DEFAULT`, would be speed work for some statements, and would not help a restart.

**Test.** `SlowPoolTest.skipsTheStepsOfStatementsThatRanWhileItWasPaused` is expected to fail.
