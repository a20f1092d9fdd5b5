# R43: `DROP SOURCE` left its replication slot

**Found by** a model's review of the [documented limits](documented-limits.md).

**How it showed.** A source that was dropped while its upstream was down left the slot, which then retained WAL without bound. Only a warning in the gateway's log said so.

**Cause.** The source's thread made one attempt to drop the slot, after the catalog had forgotten the source.

**Fix, in part.** That thread retries transient failures for a day, at most a minute apart. A retry ends no other session and leaves a slot that is in use. Otherwise a copy of a
cluster, whose sources are dropped while it is cut off from the upstream, would later drop the slot of its running original.

**Not fixed.** A refused login, and a gateway that is down or stops before a retry succeeds. Retrying a refused password can lock the account. Another gateway could take over only if
the catalog kept the options and password of a dropped source, which needs a new stored format and a way to remove them for an upstream that is gone for good. Neither was attempted.

**Cost.** One sleeping thread for each such source, and connection attempts for up to a day after its drop.

**Tests.** `DroppedSourceSlotTest`, in which `dropsTheSlotOfASourceThatCouldNotLogIn` is the expected failure.
