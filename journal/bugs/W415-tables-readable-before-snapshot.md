# W415: a source's tables are readable before its snapshot

**Found by** independent model-run tests of the Kafka and PostgreSQL connectors.

**How it showed.** A sink published the total of no rows while a Debezium source waited for its topics, and beside a PostgreSQL source that was created together with a replaced view.

**Cause.** The workers hid only the tables of a PostgreSQL source, and took a source for new if its id was at least the previous catalog's next id. A prepared plan reserves ids in an earlier version. `SourceState.releaseTables` made the same assumption.

**Fix.** The binder marks both kinds with the internal option `starts_hidden`, and the workers hide the tables if the previous catalog lacks the source. `releaseTables` fetches the catalog after the entries. The mark, unlike a semantics revision, is also known to `TableReplay`, and lets older logs replay unchanged.

**Test.** `TransactionAssemblerTest.hidesTheTablesBeforeTheFirstConnection`, `NewSourceTest`.
