# H18: an expensive write passed its limit and stopped all reads

**Found by** two independent model-run tests, of SQL transactions and under stress.

**Symptom.** An `UPDATE` with `md5(repeat(...))` was metered on an empty table, met 4,000 concurrently inserted rows, and stopped all reads for 82 s.
A batch of 1,000 updates by a non-key column of 3,000,000 rows stopped them for 86 s.

**Cause.** Only the gateway applied the limit, at a snapshot. It also saw only the rows that the workers had filtered for it, while the vote passes
every row through every scanning statement.

**Fix.** The gateway multiplies the scans beyond 32 by the largest shard's row count, from the shards' statistics, and refuses over 64 Mi.

The commit conditions name the expensive statements and allow twice the input that was metered, plus a slack of a few dozen rows. The vote counts rows
and bytes before it evaluates them, and aborts beyond that. The count is a function of the rows alone, so replicas, replays and shard counts agree.
The gateway then meters and submits the transaction again, up to six times with a growing slack, so a cheap statement on a table that has just grown
still commits without a conflict.

A limit on work units in the vote was rejected again, since they depend on caches and on the release. At first the count missed a cost that depends on a small value,
such as the `n` of `repeat(body, n)` that another transaction raises in the same instant. `ExpansionEstimator` now adds the size that such a number asks for,
by evaluating only the number and the conditions of any `CASE` around it. Measuring the real results instead would have to stop within a batch, whose order
differs between replicas.

A count or a `CASE` condition that is computed from text was at first not evaluated ahead, because that is itself unbounded work. It now is, in a second pass over a batch, after the
sizes of its values have passed the limit's check, and unless its own estimate is large. Predicates and assignments have [separate counters](H40-costly-predicate-hides-rows.md).

Still open: a pattern's cost is not a function of its length. Only the matcher's step count shows it, and a limit on that in the vote would make the outcome of logged writes depend on the release.

**Cost.** Batches with many scans of a large table get `54000`. A transaction with over 32 scans of one table makes one more round trip. A count that is computed from text is evaluated up to three times, which counts against the limit.

**Test.** `WriteLimitsTest.refusesAnExpensiveStatementWhoseRowsArriveAfterItsCheck`, `metersAgainAStatementThatAConcurrentNumberMakesExpensive`, `commitsACheapStatementWhoseRowsArriveAfterItsCheck` and
`refusesManyScansOfALargeTableWhateverTheyMatch`; `metersAgainAStatementThatAConcurrentTextMakesExpensive`. `refusesAStatementThatAConcurrentPatternMakesExpensive` is an expected failure.

**Why the rest stays open.** An estimate from a pattern's repetition counts would catch the test's race, but not its kind: under a constant pattern, texts of equal length differ as much, by whether they
fail at once or late. On 2,000 characters, the constant `b(.{0,200}){0,9}z` took 0.09 ms for a text of `a` and 73 ms for one of `b`, whereas reducing its counts to 1 gave 0.5 ms.
A digest of the rows would catch all, but then no such statement would commit on a table that is being written. A sum of the matcher's steps is exact only if each replica evaluates the same calls,
which call caches and prescans do not promise, and a vote that differs between replicas would lose data.

**Attempt.** A prototype charged each regular expression its worst case, the text's length times the automaton's states. With the constant pattern above, the race then got `54000` instead of committing.
But so did `DELETE ... WHERE email !~ '^[a-z0-9.]{1,64}@[a-z0-9.]{1,255}$'` on 20,000 ordinary addresses, which commits today. It was dropped for that, and it would not have covered a pattern that is read from a column.
