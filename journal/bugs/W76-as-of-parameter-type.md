# W76: `AS OF $2` converted `$1` to a recreated table's column type

**Found by** an independent model-run test of the gateway's recent fixes. A `timestamp` column was recreated as `date`, and `paid_at >= $1 AS OF $2` lost the time of day of `$1`.

**Cause.** A statement is described before its timestamp is known, so against the current table. The execution compared only the result columns.

**Fix.** If the snapshot's catalog has dropped relations, the execution infers the parameter types again, and fails with `0A000` if one differs. This covers cursors and `COPY` as well.
The client has encoded its values for the described types by then, so the read cannot be answered.

**Cost.** Such an execution binds the statement twice more. The refusal is part of R6's known issue.

**Tests.** `DroppedRelationReadTest.refusesAParameterThatHasARecreatedColumnsType` and `acceptsAParameterWhoseColumnWasRecreatedWithItsType`. `infersAParameterFromAnEarlierColumnWhoseTimestampIsAParameter` is the expected failure.
