# R832: an insert that omitted an added `NOT NULL` column failed the lines before it

**Found by** an independent model-run test of the clients.

**Cause.** Omitted last columns are left to the workers, so that a retry has the same content after `ADD COLUMN`. Only the check of the whole segment then saw the missing value.

**Fix, for HTTP.** Unless the line is a retry of an applied one, its inserts include every added column that needs a value, so the parser refuses that line alone.

**Still open.** A Java producer ends, with the right error and nothing applied. Refusing the insert in the client was considered and dropped: the client cannot tell a new transaction from the replay of one that was applied before the column existed, and would report that as not applied.
Refusing it only beyond the replayed sequence numbers fails too: a refused transaction takes no number, but the same input would take one in a later replay, which then conflicts at each attempt.

**Tests.** In `SchemaChangeTest`: `refusesOnlyTheLineThatOmitsAnAddedRequiredColumn`; `keepsAJavaProducerAfterAnInsertThatOmitsAnAddedRequiredColumn` is the expected failure.
