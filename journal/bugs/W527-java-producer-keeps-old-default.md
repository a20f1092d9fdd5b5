# W527: a Java producer stores the old default with a definition that was fetched after `SET DEFAULT`

**Found by** an independent model-run test of the connectors and clients.

**How it showed.** The application called `getTable` again, and its inserts through the same producer still got the old default.

**Cause.** The two definitions are equal, and the producer cached its encoder by the definition.

**Fix.** The client keeps the defaults by the identity of the definition, and the producer caches by both.

**Tests.** `ConcurrentSchemaChangeTest.givesEachDefinitionTheDefaultsThatItWasFetchedWith`.
