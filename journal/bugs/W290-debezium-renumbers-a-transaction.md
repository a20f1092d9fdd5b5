# W290: a Debezium source commits part of a transaction

**Found by** an independent model-run test, from reading the source of Debezium 3.7.1.

**How it showed.** A transaction of 100,000 rows overlapped three short ones. PostgreSQL crashed while Debezium sent it, Kafka Connect stopped, and both started again. The source committed the transaction
without 16,383 of its rows, and stayed `running`. Two other restarts within such a transaction, after which the slot was at the stored position, lost nothing.

**Cause.** Connect stored its position, but could not advance the slot. PostgreSQL then sends the short transactions again. Debezium filters their changes, but always processes BEGIN and COMMIT, which resets the
counters that it has restored. So it wrote three END records with `event_count` 0, numbered the rest of the long transaction from 1, and counted only that rest. The check for gaps compared the passed changes
with the highest applied LSN, which the short transactions had raised above all of them. An empty END record also discarded the queued commits that it seemed to repeat.

| Option | Verdict |
|---|---|
| Report a gap | Nothing is missing from Kafka, and accepting the gap would commit the same part. |
| Recover the original numbers | Nothing records where the replay began, and the rows of a `COPY` share an LSN. |
| Apply what has arrived after a quiet interval | A late partition defeats that, as in W205. |
| **After a repeated empty END record, apply all changes of the next transaction in partition order** | Chosen. It ends once the counted changes have arrived with record timestamps since the restart, and every partition is read to its end offset. |

**What remains.** The rule relies on the record timestamps of Connect's workers. R290 lists the cases in which the source stops instead.

**Review.** A second reader found two more faults.

- The check for gaps passed an uncounted change of a long transaction, whose LSNs lie below those of the short ones before it. `AppliedChanges` now orders by the preceding commit first. It keeps that for each partition, because a later
  transaction in another partition would hide the change too.
- After a second restart, the resumed transaction could end in the middle of a repetition. A row that it updates twice then kept its first value. It now also waits until each partition has reached its highest LSN again.

**Tests.** `KafkaFormatsIT` has both sequences. Its test with the real connector never restarts PostgreSQL, which is why it missed them.
