# L408: after ALTER TABLE, a Kafka source applies new records with the old columns

**Found by** an independent model-run test of the Kafka connectors.

**How it showed.** A record that was produced right after the `ALTER` lost the new column's value, was rejected, or got the old default, in 11 of 15 rounds.

**Cause.** The source restarted only in the supervisor's next round, and its segments passed until then.

**Fix.** Every segment of a Kafka source is saved only under the connector's unchanged revision, which each `ALTER` of its tables raises.

**Test.** `AlteredTableTest`. `SavedGapTest` ran a source with an outdated revision, which this fix forbids, and now gives it the current one.
