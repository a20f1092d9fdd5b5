# R43: `DROP SOURCE` left its replication slot

**Found by** a model's review of the [documented limits](../documented-limits.md).

**How it showed.** A source that was dropped while its upstream was down left the slot, which then retained WAL without bound. Only a warning in the gateway's log said so.

**Cause.** The source's thread made one attempt to drop the slot, after the catalog had forgotten the source.

**First fix, since deleted.** That thread retries transient failures and refused logins: at most a minute apart for a day, and then hourly. A running source repeats a refused login every 5 s, so this adds no risk of
locking the account. A source that never completed a snapshot gives up at a refused login or after the day. A retry ends no other session. If one uses the slot, it waits out `wal_sender_timeout`, which ends the walsender of an
earlier gateway or definition, and then leaves a slot that is still in use. Otherwise a copy of a cluster, whose sources are dropped while it is cut off from the upstream, would later drop the slot of its running original.

**What that left.** A gateway that is down or stops before a retry succeeds. Another gateway could take over only if
the catalog kept the options and password of a dropped source, which needs a new stored format and a way to remove them for an upstream that is gone for good. That was not attempted.

**Fix.** A [tombstone in the catalog](../dropped-source-tombstones.md), which needed no new format after all.

**Tests.** `DroppedSourceSlotTest`; `dropsTheSlotOfASourceWhoseGatewayIsDown` was the expected failure.
