# R108: `AS OF` refuses a plain view that an upgrade corrected

**Found by** a model-run review of the upgrade, and confirmed in a test of the gateway.

**How it shows.** A read at a timestamp before the upgrade gets `42P01`.

**Cause.** `SnapshotBinder` does not find the corrected view at that timestamp.

**Not fixed.** A fix was drafted, but there was no time to check it, so it is not included.

**Test.** None.
