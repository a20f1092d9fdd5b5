# H28: an insert in a listener deadlocks the Java client

**Found by** an independent model-run test of the clients.

**How it showed.** After two calls of `getTable` and a garbage collection, a listener's first insert that omitted a column blocked its event loop for good.

**Cause.** The column defaults were in a `WeakHashMap`, which keeps the first of two equal keys, so they died with the first definition. The insert then fetched them with a
blocking request, whose reply and timeout both needed that event loop.

**Fix.** The client keeps the defaults of every definition that it has fetched. A call that would wait for a gateway throws `IllegalStateException` on an event loop: `query`,
`execute`, `getTable`, `createProducer(id)`, a `flush` with unacknowledged commits, and `beginTransaction` beyond 32 MiB. Weak keys by identity were tried first; they still fetched
the defaults for an equal definition from another client.

**Cost.** A small entry for each distinct table, until the client is closed. A blocking call in a callback used to work when its connection happened to be on another event loop,
and now always throws.

**Tests.** `ClientCallbacksTest.insertsDefaultsInAListenerWithAnyEqualDefinition` and `refusesABlockingCallInAListener`.
