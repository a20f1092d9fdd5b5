# T2: `verify` fails its own limit on `AS OF` after a restore

**Found by** an independent model-run review of the documents and the tests' history.

**Cause.** Two things hid the failure. The reported run used 3,000 transactions/s where the earlier one had used 15,000. And the 20 s limit started again whenever one strict read failed on the
chosen gateway, so one dead gateway disabled it.

**Fix.** The limit sums the failed attempts on serving gateways, and only an outage of all gateways resets it. `benchmarks/known-slow.sh` runs the check at 15,000 transactions/s.

**Not fixed.** That run still fails: a table's earlier rows are replayed from a checkpoint, which takes longer than an attempt's 5 s for over 20 s. It needs speed work.

**Test.** `RequestRetrierTest`.
