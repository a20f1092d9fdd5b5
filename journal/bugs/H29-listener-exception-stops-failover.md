# H29: one exception from `handleReconnect` ends failover for other connections

**Found by** an independent model-run test of the clients.

**How it showed.** A listener threw once from `handleReconnect`. An unrelated producer of the same client later stayed on a paused gateway, and no future reported the exception.

**Cause.** The listener ran unguarded inside the one repeating task that detects silence for all connections of an event loop. An exception cancels such a task.

**Fix.** The exception ends that subscription, as one from `handleEvent` does. `Ticker` passes any listener's exception to that listener's channel and continues, which also protects
the gateway's heartbeats.

**Tests.** `ClientCallbacksTest.endsAFeedWhoseReconnectHandlerThrows` and `TickerTest`.
