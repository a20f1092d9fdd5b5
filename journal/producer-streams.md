# Producers: prefixes, truthful replies and limits

[Producer epochs](producer-epochs.md) have since replaced the fences below.

## The problems

Reproduced on local clusters of 0.1.0:

- A paused gateway held `old-2` and `old-3` of an aborted producer. A new instance used the number 2, and `old-3` then applied
  after it, in 3 of 3 tries. The sequencers checked only that a number was the next.
- A gateway validated a retry before it looked for the original, so `DROP TABLE` or `REVOKE` turned an applied transaction into a
  refusal. Closing the client between two connection attempts left its futures pending.
- 2,000 concurrent uploads killed a gateway with a heap of 512 MB.

## Prefixes

| Option | Result |
|---|---|
| One segment in flight | Correct, but a producer then sends one segment for each round trip. Not built. |
| A hash chain over the content | Hashes every transaction on the main path. Not built. |
| An epoch that each new instance takes, as in Kafka | A Raft commit for each HTTP request, and a retry on another gateway would fence its own original. Not built. |
| A random stream id, and a flag on each entry whose predecessor is unacknowledged | Chosen. The sequencers keep the last stream of each producer and compare two numbers. |

The id is removed at admission. A retained record has a budget of about 20 compressed bytes for each entry, and 8 random ones would
have cut the segment rate by almost a third. The price is that only the last stream is known: an instance that lost its replies, was
succeeded by another and returns after the reply window gets `outcome_unknown`.

The Java client keeps its id across connections. A failover therefore reads no blob to compare contents, and `createProducer(id)` no
longer takes a competitor's equal transaction for its own, which had acknowledged two fees and applied one.

## Replies

Every refusal of a producer's transaction now waits for the producer's history. That also covers overload and full disks, and a failure of
the lookup is `outcome_unknown`. Three things were not obvious:

- The first plan wrote refused segments to the log so as to compare them there. That lets a user without grants fill the disks, so they are
  hashed in memory.
- An HTTP line cannot be parsed without its table. Hashing the JSON text would have cost 8 stored bytes for each transaction and
  refused reordered fields. The sequencers keep dropped tables' definitions as long as their records instead.
- A refusal is not final while another gateway holds a copy: a `GRANT` would let it apply. The gateway commits a fence on the stream
  before it reports one to a Java client. The last 4,096 fences are kept.

The first simulation of the client passed 300 seeds without one `already_applied`: the records that `AS OF` needs outlive any short
retention. Some seeds now pause all producers for 140 s. 400 seeds then checked 460,892 acknowledgments, 115,568 conflicts, 71,135
refusals after DDL or `REVOKE`, and 1,701 `already_applied`. Without the chain, 138 of 200 seeds fail.

## The producer table

Expiring an idle id would let a late retry of its number 1 apply again, and a tombstone for each id saves nothing. A retired prefix
replaces any number of ids and refuses them all. 200,000 ids of 42 characters take 77 MB with their encoded pages. A snapshot
encodes only the pages that changed, and takes about 35 ms; all pages take 87 ms, or 441 ms in a cold JVM (a busy machine, single runs).

## Memory

One gateway with 512 MB and 2 processors on a busy machine, single runs. Counts are of requests that succeeded without a retry by the caller.

| Concurrent requests | 0.1.0 | A quarter of the heap, refusing at once | The same, growing one at a time under pressure |
|---|---|---|---|
| 100 with a row of 4 MB | 98, in 48 s | 6, in 7 s | 75, in 7 s |
| 300 with 20 rows of 100 KB | 0; all `outcome_unknown` | 51 | 300 |
| 2,000 with 5,000 small rows | The gateway exits | 243 | 952; 750 `overloaded`, 298 disconnected |
| 200 Java producers with a row of 3 MB | 0 in 60 s, after that exit | 200 | 200 |

Refusing at once looked sufficient, since each refusal frees memory for the others. But all uploads grow together, and nearly all fail halfway.
