# R110: `AS OF` reports an upgrade's suspension after the view's rebuild

**Found by** an independent model-run test of the operator's tools.

**How it showed.** After an upgrade from 0.1.0, a view with `stddev` is rebuilt and readable, also as of a timestamp before the last checkpoint. A read as of a timestamp between that
checkpoint and the upgrade keeps getting the retryable `57P03`, "it is rebuilt automatically". After a plain restart, those reads succeed.

**Cause.** The upgrade suspends the view retroactively, from the checkpoint on. `FreedViews.hasFreedRows` lets `AS OF` evaluate a rebuilt view's query only if the view had no error at the
timestamp, and counts that suspension as one.

**Fix.** Once the view has been rebuilt or dropped, a retroactive suspension that leads to an automatic rebuild does not count as an error. `AS OF` evaluates the view's query with the
current functions, as it does for timestamps before the checkpoint. Timestamps from the logging of the suspension until the rebuild were published with the error, and keep it.

**Test.** `AsOfBeforeUpgradeIT`.

**Check.** An independent model-run test read seven views, including dependent, failing and dropped ones, as of five timestamps after real upgrades from 0.1.0 and 5d6bf181, and got the rows and errors from before the upgrade.
