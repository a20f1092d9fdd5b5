# R101: the Java client refused two large changes as one

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** After pipelined commits, a transaction with two changes of 16 MB got "one change exceeds the limit". It succeeded on an idle producer.

**Cause.** A full builder sent either its committed transactions or a chunk of the open one. In the first case the large change stayed, and the next was added to it.

**Fix.** The producer sends a chunk too if the builder is still full. `TransactionUpload` had the same branches, and does likewise.

**Tests.** `JavaClientTest.acceptsTwoLargeChangesAfterAnUnsentCommit`, and `BufferedUploadTest` for HTTP. An upload keeps a commit unsent only if the next line is already buffered, which
back-pressure prevents for a line of 32 MB. So that test passes the body in one piece.

**Checked** by an independent model-run test on real processes: a Java producer with random changes of up to 29 MB, rollbacks and paused gateways applied exactly its 207 commits, and an HTTP upload with two changes of 16 MB got its original replies when retried from other lines.
