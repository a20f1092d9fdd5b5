# What a gateway holds while the sequencers are slow

Both faults were reproduced on real processes, with a proxy that delays the sequencer's replies to one gateway.

## Waiting output exhausted the heap

`UnsealedOutputQueue` held 96 timestamps of any size. With 8 MB for each and delayed seals, a heap of 256 MB ran out within 6 s. The queues of
`ReplayVerifier` (64), `Publisher` (256) and `FeedHub` (256) had the same flaw: a limit on the count, and none on the size.

| Option | Verdict |
|---|---|
| Skip whole timestamps beyond a size | The queue would seal fewer timestamps, so strict reads and SQL writes would wait for a further round trip because of a feed. |
| Charge the feed buffers | Their overflow ends feeds with `overloaded`, although all this output can be read again. |
| **Keep the timestamp and drop its views' deltas** | Chosen, as `OutputBudget`. The timestamp gets selection version 0, which the dispatcher already treats as a gap and fills from history. |

Not changed: `OutputCollector` keeps the parts of up to 64 incomplete timestamps while one group's output does not arrive. Its selection versions
must not decrease, and evicting by size would starve it whenever one group lags by more than the limit.

**Tests.** `UnsealedOutputQueueTest`, and `FeedHubTest.readsTheDeltasBeyondTheOutputBudgetFromHistory`.

## A delayed quorum reply released rows after a revocation

With replies 9 s late, a SQL feed delivered a row 8.0 s after `REVOKE`. Since [H62](bugs/H62-slow-quorum-reads-hang-queries.md), a fetch waited for a quorum read that began at most 5 s before the
fetch, however late its reply was. A fetch that must wait now requires one that began after it. That threshold is fixed too, so H62's hang does not return. It costs up to one more round trip
while quorum reads are slow. A fetch that began before the revocation can still get its rows late, which is linearizable.

That alone was a wrong guess: the row then came after 17.9 s. A SQL feed waited for the catalog, but not for the feed thread to pass its revocations to the sinks, as HTTP and Java feeds
did. There is now one method for all three, and it also waits for that thread if the catalog arrived just before the call.

**Test.** `GatewayPartitionTest.authorizesNoWaitingReadByAQuorumReadThatBeganBeforeIt`.
