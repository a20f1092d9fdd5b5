# W48: the console showed a view as fresh whose source had never caught up

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** A new Kafka source stopped at a malformed record, and the card showed half of the rows without a notice.

**Cause.** The status omitted an unknown lag, and the page took that for 0.

**Fix.** The status has `is_source_lag_unknown` for such a view, and its card is stale.

**Cost.** None.

**Test.** `faults.test.js`: "marks a view as stale whose source has never caught up".
