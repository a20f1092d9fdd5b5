# R17: the visible p99 exceeds 1 s, or recovery is slow

**Found by** the project's own benchmarks, and listed by an independent model-run review of the documents.

**Cause.** All views publish a timestamp together, so they wait for its largest write or fan-out. Recovery replays and loads state in proportion to its history.

**Not fixed.** Each case needs speed work, and none gives a wrong answer.

**Check.** `benchmarks/known-slow.sh` expects the `large_fan_out` scenario to miss the limit. On a loaded machine it measured a p99 of 4,467 ms.
