# S15: an HTTP feed outlived its credentials by up to a second

**Found by** an independent model-run test of a recorded history.

**How it showed.** A feed delivered a row that was inserted 300 ms after its token's revocation, or a password change, had returned.

**Cause.** The credentials were polled once a second. Only grants were checked for each catalog.

**Fix.** The stream also checks them before each event: fully for each new catalog version, and otherwise for their expiry.

**Cost.** A clock read for each event.

**Test.** `CredentialLifetimeTest.deliversNoRowThatIsCommittedAfterTheRevocationOfAFeedsToken`.

**Checked** by an independent model-run test on real processes: none of 36 feeds delivered a row that followed a token's revocation or a password change on another gateway, also with filters, `min_interval_ms` or a paused gateway.
