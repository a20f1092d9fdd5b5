# L3: a superseded Java producer's transactions are acknowledged and never applied

**Found by** an independent model-run check of recorded client histories.

**How it showed.** Instance A of `createProducer("payments")` stayed open while instances B and C each committed two deposits. A's next two deposits
completed with B's timestamps: seven were acknowledged and five applied.

**Cause.** The sequencers remember only the last stream of a producer. For a number below that stream's first, `RetryResolver` did not know the writer,
and took equal content for a retry, although such a producer never replays another's transactions.

**Fix.** Equal content no longer acknowledges anything for a producer that does not replay. The gateway reports a conflict that does not cover earlier
connections. The client knows how often it has sent each transaction: one that was sent once fails with `SEQUENCE_CONFLICT`, and one that was sent on an
earlier connection too with `OUTCOME_UNKNOWN`. Other content is still a definite conflict. The same holds once the original has expired.

**Cost.** An instance that loses its replies and is succeeded by another before it reconnects now gets `OUTCOME_UNKNOWN`, where it was acknowledged.
Keeping the ranges of earlier streams would answer that, but any bound on them leaves the same case, and each HTTP request is a stream. No format or
protocol changes.

**Test.** `ProducerStreamsTest.doesNotAcknowledgeAnEqualTransactionOfAnEarlierCompetitor`.
