# W1320: after a reconnection, a late record overwrites a later one

**Found by** an independent model-run test of the Kafka connectors. It was a rest of [W1243](W1243-reconnection-discards-row-versions.md).

**How it showed.** With `atomicity = record` and five rows written, a row kept its older version. Either a record that was 1 s late preceded one that was 90 s late, or a partition's last batch was itself out of order.

**Cause.** The applied records were read again at most once, for one minute, and only if a batch preceded the partitions' last ones. That assumed that a partition's last batch is its latest.

**Fix.** The assumption is deleted. Before a new record is applied, `HistoryReader` has read every applied one that is not earlier; the brokers' time index says where those begin. The first read of a connection covers only that,
the second a minute more, and the third all for which there is room. The check is for each record, since a batch's first record need not be its earliest.

**Rejected,** by reasoning. Reading all 131,072 records at each connection could starve a source whose link often fails.

**Cost.** For a table with a primary key and a topic with several partitions, each connection has one more request to the brokers, and at most three such reads.

**Test.** `MovedKeyTest.omitsAnOlderRecordAfterAReconnection`.
