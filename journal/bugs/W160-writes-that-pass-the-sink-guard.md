# W160: three foreign writes passed a sink's guard

**Found by** an independent model-run test of the [guard](../sink-write-guard.md). In each case the sink stayed `running` with wrong rows.

| Trigger | Cause | Fix |
|---|---|---|
| A foreign key between two of its tables has `ON DELETE CASCADE` or `SET NULL`, and a referenced row changes | The sink deletes and inserts that row, and the action runs in its session, which the guard exempted | The exemption needs `pg_trigger_depth() = 0`, so the transaction fails |
| `cursor_timestamp` is lowered in `lockstep_cursors` | The hash covered the tables but not their timestamp, so insertions were repeated | The hash includes the timestamp, and a mismatch causes a snapshot |
| A table gets an `INHERITS` child with rows | Writes to the child fire no trigger of the parent | Children are part of the signature, and are refused, since a snapshot would delete their rows |

**Cost.** A commit without changes takes one more round trip.

**Test.** `WriteGuardTest`.
