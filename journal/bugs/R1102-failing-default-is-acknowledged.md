# R1102: a change stream's insert was acknowledged although its default failed

**Found by** an independent model-run test of the clients, as a lead.

**How it showed.** With `created int DEFAULT extract(epoch FROM now()) * 1000`, HTTP and Java inserts succeeded and stored an error, which each reader then got. SQL refuses the insert.

**Cause.** The default was checked with 1970 as `now()`, and that of an omitted added column not at all.

**Fix.** The gateway checks each default that a client's segment leaves to the workers, at the current time. A Kafka source and a request without a producer check it for each insert, so the error names its record or line.

**Attempt.** Using the current time in every encoder would refuse the retry of an insert that was applied before its default began to fail. A refusal by the gateway is first compared with the applied transactions.

**Limit.** A default that begins to fail between the check and the commit still stores its error, as an overflowing sum does.

**Test.** `FailingDefaultTest`. The test of [W881](W881-padded-insert-stores-null-in-not-null-column.md) now reaches the workers without that check.
