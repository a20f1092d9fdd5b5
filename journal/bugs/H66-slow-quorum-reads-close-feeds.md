# H66: feeds stop while quorum reads are slow

**Found by** an independent model-run test of a recorded history, in its check of [H62](H62-slow-quorum-reads-hang-queries.md).

**How it showed.** While each fsync of the sequencers took 1.3 s, writes and reads completed slowly, but HTTP feeds were closed, and a Java subscription got no event for 59 to 75 s of 75.
It continued once the disks were fast again.

**Cause.** `Gateway.getOutageMillis` included the catalog's age, which counts from the start of the last quorum read and so reaches twice its duration or more. Above 5 s, `SubscribeEndpoint` and
`BinaryConnection` closed their feeds. A Java login also had 10 s in all, about as long as its strict read then takes.

**First fix.** The outage counts from the leader's last answer to a quorum read or a probe. The bound on revocations is now in `ChannelFeedSink`: each write waits for a catalog that is confirmed as of at most 5 s before
the wait began, as a cursor's fetch does. A slow confirmation covers only the events that were queued then, and only until the socket blocks. A login's quorum read no longer counts towards its timeout.

**Result** on real processes. With fsyncs of 0.6, 0.8 and then 1.3 s, HTTP feeds were closed once, resumed, and stayed open, with gaps of up to 12 s. A cut-off gateway still closed its feed. With 1.3 s from the start, the Java feed got
17 to 22 events in 75 s, against none, but only after 44 to 52 s. The tester's script exited 0 with and without the fix, because too few writes completed, so its status proves nothing.

**What remained.** When the disks become slow, publication pauses by the rise in latency, 13 to 18 s at 1.3 s. That closes HTTP feeds; the wait for [the seal](W24-foreign-cursors.md) is part of it. The Java feed was also
disconnected once, after 6 s, for a reason that was not determined. Resuming takes several strict reads of 10 s each.

**Second fix.** Closing a feed helps only if another gateway can serve it. A gateway now reports an outage while it reaches neither the leader nor a majority of the sequencers, or while it stalls although
a strict read has shown a later seal, which proves that another gateway publishes. A stall of the whole cluster counts only after 25 s. The Java client moves on the same signal after 1 s, which probably was the
unexplained disconnect. The bound on revocations is unchanged, because it holds back each write. On real processes, an HTTP feed stayed open while both workers were paused for 12 s. Slow disks were tested in the simulation only.

**Tests.** `GatewayPartitionTest` has slow quorum reads, slow disks, paused workers and a gateway without workers; `ChannelFeedSinkTest` has the held events. The former expected failure delayed a gateway's messages by
2 s each way, and required a publication within 5 s. No sealed output can meet that, since it needs three such messages, so that test now bounds only the reported outage.

**Check of the fix.** In an independent model-run test on real processes, with slow fsyncs, cut links and paused nodes, no HTTP or Java feed skipped or reordered an event, and 5 s after a cut a revoked or dropped user's
stalled feed delivered only about 4 MB, the size of the socket buffers. The gateway's tests and `GatewayPartitionTest` still pass if the leader's probes are not counted, or if the login's quorum read counts towards its timeout.

**Third fix.** The long pause was no rise in latency, but a needless election. A follower holds its response until its fsync ends, and the timeouts grow only after such an fsync. So the leader resigned 300 ms into the first one,
and the election took five or more slow fsyncs. A follower now answers an append during an fsync of 50 ms to 6 s with a `SyncNotice`, which renews only its liveness. It acknowledges no entry and no quorum read, so safety does not depend on it.

| Mean write and fsync, in simulation (5 seeds) | First pause before | First pause after | Longest later pause |
|---|---|---|---|
| 1.3 s | 7.8 to 19.4 s | 3.1 to 4.9 s | 5.0 s |
| 2.6 s | 15.0 to 41.4 s | 6.4 to 9.9 s | 8.4 s |

Counting the running fsync in the timeouts would not do, since the leader learns the followers' durations only from the responses that they hold back.

**Cost.** A leader that reaches a majority only through a follower with a hung disk resigns after 6 s instead of 0.3 s.

**Tests.** `SequencerFailureTest.keepsItsLeaderWhenEveryDiskBecomesSlow`, and `confirmsNothingAndResignsWhileItsFollowersDisksHang` for the notice's limits.

**Check on real processes** (H1223). In an independent model-run test with a constant fsync of 1.3 s, there was no election, and the first pause was 4.0 s instead of 15 s or more. But later feed events were up to 10.6 s apart, as in 0.2.0,
and writes paused for up to 13 s. The table measures only a gateway's publication. Probably each commit and quorum read first waits for the round trip in flight, and a quorum read of over 5 s makes feed events wait for another. That was not confirmed, and shortening it was not attempted.

**Still open.** The bound of 5 s on a pause is an expected failure ([T402](T402-bound-on-a-publication-pause.md)), and no safe fix can reach it. Output needs its record and then its seal on a majority's disks, and each can first wait for the fsync
in progress. In that test, a single write and fsync takes up to 5.2 s.
