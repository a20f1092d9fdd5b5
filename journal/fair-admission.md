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
| The same, with 8 of 32 rounds at an eighth of the window to measure the fixed cost | Chosen. The model of `FairQueueTest` keeps over two thirds of the throughput at fixed costs of 140 and 600 ms. |

A round first ended when a window's worth of bytes had been acknowledged. But one timestamp acknowledges many submissions, which would end all small probe rounds within a millisecond. It now ends as in TCP.

After 5 s without any outcome the queue passes everything on, so a stall or an election gives the same errors as before.

## Measurements

300,000 transactions/s are offered to a cluster that shares two busy cores with its load generator. Another client writes one row and reads its view strictly. One run each:

| | Accepted/s | Median | Longest | Longest write | `overloaded` |
|---|---|---|---|---|---|
| Before | 66,600 | 6.7 s | 16.5 s | 14.4 s | 150 |
| With 2 probe rounds of 16 | 49,000 | 1.0 s | 3.9 s | 1.7 s | 0 |
| With 8 of 32 | 88,900 | 0.32 s | 0.94 s | 0.43 s | 0 |

Other jobs took a varying part of those cores, so the rates say little.

700,000/s offered to a cluster on three busy cores, two runs each:

| | Accepted/s | Median | Longest | Largest window |
|---|---|---|---|---|
| Before | 142,000; 161,000 | 9.2; 7.9 s | 9.7; 12.1 s | |
| 2 probe rounds | 210,000; 232,000 | 2.4; 0.4 s | 4.6; 1.6 s | 11; 7 MB |
| 8 probe rounds | 190,000; 149,000 | 0.26; 0.26 s | 1.02; 0.67 s | 4.6; 1.5 MB |

Wrong guess: that two probe rounds suffice, as they do in the model. After a step of a second the sequencers issue timestamps ahead of the workers. The probes probably measured that queue as a fixed cost, and
the larger window then kept it. Shorter steps may cost throughput, but these runs vary too much to show how much.

## Short stalls

The window began at 512 KB, a tenth of a second of one gateway's input at the peak, and grew only while it was full. A stall of 200 ms therefore filled it, and three rounds later the probes cut it to an eighth
while a backlog waited. It now holds a second of input while rounds are short. The opposite case had a gap too: a client that waits for its acknowledgments fills the window only for a part of each round, so no
round counted, and its steps stayed long. Each second of such rounds now halves the window. Both cases are tested in the model only.
