# H401: replacing a view with dependents ended the workers at every start

**Found by** an independent model-run stress test.

**Symptom.** Replacing a view of a million rows with 8 dependents succeeded, and then both workers ran out of heap, also in each replay.

**Cause.** Each view's difference was compared with `max_operator_heap` alone and released at once, although all are sent and encoded at one timestamp, outside any operator. Changes after the scan were never counted.

**Fix.** Every difference holds a reservation for its encoding until that happens, and renews it at each step. If they do not fit together, the prepared plan fails with `54000`. An adoption that is in the log cannot be refused, so a view whose reservation fails there gets no delta and is rebuilt. That decision precedes the exchange, because the payloads alone can exceed the heap. The differences of views in error follow the same rule.

A replay of published timestamps does not fail the prepared plan, because its adoption would then repeat the whole backfill in one step.

**A mistake in the test.** Its first form passed without the fix: with narrow rows, the backfill's own buffers exceeded the limit first. It now uses texts, and then showed that a reservation which fails just before the adoption suspended a view; that view is now rebuilt too.

**Cost.** The reservation is held for some steps before the heap is needed, and counts 8 bytes for each word.

**Tests.** `ReplacementHeapTest`, `ReleasedDamageIT`.
