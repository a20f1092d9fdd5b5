# Producer epochs

## The problem

Nothing in an HTTP request named its producer instance, so two histories could send the same bytes. On build 2bbc5462, a credit applied
although its debit was refused ([W27](bugs/W27-pipelined-request-skips-predecessor.md)), and a delayed attempt applied after its retry had got
`undefined_table` ([W11](bugs/W11-refused-transaction-applies-later.md)). Six mechanisms guessed from connections and timing whether a request
was older than a refusal: request fences, gap fences, their announcement to all gateways, a monitor of the listening socket's backlog, a record of each
connection's failures, and writes that probed for a closed client. They needed three more fixes (W56, W57, R56), and a proxy defeated them all.

## Options

| Option | Result |
|---|---|
| More inference from connections | The notes of both bugs show that none can suffice. |
| A hash of the predecessor in each request | Fixes only W27, and not for equal content. Not built. |
| An attempt number, with a tombstone for each refusal | Fixes only W11, and nothing bounds the tombstones. Not built. |
| An epoch for each request | [Rejected earlier](producer-streams.md): a commit for each request, and a retry fences its original. |
| An epoch for each instance, which a refusal ends | Chosen. It breaks existing HTTP producers, which make one more call. |

The sequencers keep only a producer's newest epoch: its id, the ranges that it has yet to match, and the refusal that ended it. Every other id is fenced,
so there is nothing to evict. Three commands change it, and the gateway reports an outcome only after its command has committed.

## Decisions

- **Random ids, not a counter.** A restore resets a counter. Two ids of 63 random bits are equal with a probability of about 1e-19.
- **Opening is a compare-and-set on the previous id.** Calls to the leader are resent, so a plain "set" could reopen an ended epoch, or fence its successor. The
  Java client chooses the id and the expected id itself, so a copy in a paused gateway does nothing. The HTTP request has no such field: one
  that got no reply can fence the same instance's next epoch later. That costs another opening, and no answer is wrong.
- **Matches are committed.** The next line may go to another gateway. A first design kept one number, the next line to match; but two retries that overtake each other
  would both be acknowledged, and the following line would get `sequence_gap`. So an epoch keeps up to 8 ranges, and beyond that a retry gets a retryable error.
- **Stream ids stay.** The plan was to replace them by the epoch id. But a request that repeats line 1 with other content, in the epoch that applied it, would then apply
  its line 2, which is submitted before the conflict is known.
- **A broken upload is no refusal.** It used to be `invalid_request`, which nobody read. That would now end the epoch of the retry, so it is `outcome_unknown`.
- **`already_applied` is no match over HTTP,** since nothing was compared; counting it would bring W27 back after 10 minutes. A Java producer with a `firstSequence` declares
  a replay, and continues after `ALREADY_APPLIED` as before.
- **A refusal ends the epoch only while its number is unapplied.** If a copy has just applied it, the retry gets the original reply.
- **Sources have no epochs.** Each attempt is one stream whose transactions differ from all others', and no client sees its refusals.
- **`LegacyFences` remains** to replay released logs, in which those fences decided outcomes. The first epoch in the log discards them.

## Cost

An entry carries an epoch id to the sequencers in place of two timestamps, and the admission compares it. Retained records do not keep it. An opening takes a quorum
read and a commit. So does a final refusal, which no longer calls every gateway or waits up to 500 ms. A replay takes one commit for each comparison of up to 2 MiB. A client
that ends its input no longer waits 250 ms. A producer id now counts against the limit from its first epoch, not its first transaction.

A restore returns the epochs to the moment of the backup, with everything else. The discarded history may have ended any of them, so a new
[incarnation](incarnations.md) ends all ([W151](bugs/W151-restore-reopens-producer-epoch.md)). Doing that at every start of the sequencers would end each Java producer in an ordinary outage.

## Tests

`ProducerEpochsTest`, `HttpProducerTest` and `ProducerTableTest`. The reproductions of both bugs fail on build 2bbc5462. They pass once each instance opens an epoch and
adds it to its requests, with unchanged expectations. Tests that expected `outcome_unknown` for a delayed copy now expect `producer_fenced`. The test that a
request of a closed connection is dropped is gone with the probe: such a request has an unknown outcome, and applies unless its epoch has ended.

The simulation's `RequestProducer` pipelines requests and repeats each up to 5 s later. `PlantedBugTest` shows that it notices an ignored first sequence number, an ignored end
and a missing chain. Its first version failed 22 of 60 seeds with a refusal of an applied line. That was the model's fault: it validated against a restarted gateway's empty
catalog, whereas the endpoint fetches the catalog first. With that step, all 60 pass.
