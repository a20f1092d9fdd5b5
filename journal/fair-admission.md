# Fair admission under overload

## Problem

A gateway submitted every saved entry at once, into one ordered session. A one-row write therefore waited behind 2 MiB of each other connection, was refused once the oldest of those had
waited for 10 s, and then waited for up to three steps of 4 MB.

## Options

| Option | Verdict |
|---|---|
| A second session for light connections | The write gets the next timestamp, but the steps stay over a second long. A connection cannot change sessions while it has entries in flight, so a moderate one would stay in the slow one. |
| A smaller timestamp limit at the sequencers | Short steps, but the queue is still a FIFO. |
| A fair queue at the gateway with a fixed window | Right for only one cluster size. |
| That window sized for steps of 150 ms | In a model, a fixed cost near 150 ms for each step leaves almost no throughput. |
| The same, with two of 16 rounds at an eighth of the window to measure the fixed cost | Chosen. The model of `FairQueueTest` keeps over two thirds of the throughput at fixed costs of 140 and 600 ms. |

A round first ended when a window's worth of bytes had been acknowledged. But one timestamp acknowledges many submissions, which would end all small probe rounds within a millisecond. It now ends as in TCP.

After 5 s without any outcome the queue passes everything on, so a stall or an election gives the same errors as before.

## Measurements

300,000 transactions/s are offered to a cluster that shares two busy cores with its load generator. Another client writes one row and reads its view strictly. One run each:

| | Accepted/s | Median | Longest | Longest write | `overloaded` |
|---|---|---|---|---|---|
| Before | 66,600 | 6.7 s | 16.5 s | 14.4 s | 150 |
| After | 49,000 | 1.0 s | 3.9 s | 1.7 s | 0 |

Other jobs took a varying part of those cores, so the rates say little.
