# W16: sources understated their lag

## How it showed

Found by independent model-run tests of a desk's working day and the documented limits. Reads with `max_staleness` returned old rows
from a source on a deposed Kafka leader, on a standby that received nothing, and on an upstream with `synchronous_commit = off`. The
gateway's clock is a separate part of this bug, at the end.

## Cause

The source took the end of whichever log it reached, as far as that was flushed, for everything that had been committed.

## Fix

- A Kafka source claims a watermark only after the other replicas have confirmed the leaders' epochs.
- On a standby, the age of the last replayed commit is subtracted from the claim. The claim is also at most that commit's time, so a
  standby's slow clock does not raise it (`ProbeTest`). A primary whose clock is ahead of both others remains open: a standby then shows the
  same values as one that is less far behind, and the source has no connection to the primary.
- The stream must reach the insert position of the first probe that saw a commit. Nothing flushes an open transaction's records, so the
  flush position counts instead once three times `wal_writer_delay` has passed, which is PostgreSQL's documented bound for a commit.

## Alternatives

`pg_stat_wal_receiver` needs `pg_read_all_stats`. Forcing a flush would write to the upstream.

## Cost

One metadata request to each follower every 100 ms, and no claim while one of them does not answer. A source on a standby of an idle
primary is `lagging`, and its claim depends on the primary's clock. At first each check waited 500 ms for a silent follower, which left about
one fetch for each wait; now it waits once for each request (`LeaderVerifierTest`).

## Tests

`DeposedLeaderTest.movesToTheNewLeader` and `claimsNoFreshnessWhileAReplicaDoesNotAnswer`;
`UpstreamLagTest.countsACommitThatIsNotFlushedYet` and `countsTheLagOfAStandbyThatReceivesNothing`.

## A gateway's slow clock

Found by an independent model-run test of network faults. While timestamps caught up after 12 hours, a gateway whose clock had stopped with the
cluster served results that were hours old within `max_staleness_ms=1000`. Only its own wall clock told it that a newly issued timestamp was old.

Each strict read now returns the median of the sequencers' clocks, which the gateway advances by its monotonic clock from the moment that it sent the
request. The staleness of results and of sources counts from the later of that and the gateway's own clock. A gateway whose clock is ahead therefore
still refuses bounded reads, which is safe. The test is `GatewayClockTest`.

## A standby, without clocks

The case that was left open above (R16) is closed: a standby's lag is now [measured against its primary's LSN](../standby-lag.md).
