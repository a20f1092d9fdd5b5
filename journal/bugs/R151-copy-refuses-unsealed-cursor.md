# R151: A copy refuses a cursor at its last, unsealed timestamp

**Found** before release 0.2.0, which lists it as a known issue. **Not fixed.**

**Cause.** Only a seal proves that the original has committed the copy's last record. A failover may have replaced it by another with the same timestamp.

Accepting the cursor would trade a refusal for a possibly wrong feed, and the copy's disks cannot tell the two cases apart.

**Tests.** `IncarnationTest.acceptsTheCursorOfItsLastTimestampWithoutASeal` is expected to fail.
