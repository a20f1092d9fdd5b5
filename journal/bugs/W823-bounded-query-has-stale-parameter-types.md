# W823: with `max_staleness`, a new query converted its parameters to stale types

**Found by** an independent model-run test of the clients. It was a rest of W522.

**How it showed.** With `min_timestamp` at the commit of a view's replacement, `WHERE traded_at > $1` on another gateway returned a row too many.

**Cause.** `Parse` refreshed the catalog only for a strict read, while the execution waited for `min_timestamp`.

**Fix.** `Parse` of a bounded query first awaits a timestamp as its execution will, which needs no sequencer. Other statements read strictly in any session, and are described so.

**Cost.** Such a `Parse` gets `57P03` while the bound cannot be met.

**Test.** `StaleDescriptionTest`.
