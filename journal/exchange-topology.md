# Exchange topology

## Problem

The treasury plan has five exchanges for each timestamp. Measurements made before this project, on 200 one-core machines, gave
167-178 ms for three all-to-all exchanges and 35 ms for a 10 x 10 grid: about 0.3 ms a message, and almost nothing a hop.

## Options

- **A rectangular grid** needs a group count that factors, or stand-ins for the empty cells.
- **Ring distances in a radix**, as in Bruck's algorithm, work for any count. With plain digits a group sends to one set of
  neighbors and hears from another, which doubles its connections and leaves acknowledgments no message to ride on.
- **Balanced digits**, from -r/2 to r/2, make the two sets equal. This is what `ExchangeGrid` does.

| Groups | Radix limit | Hops | Messages sent in one exchange, with two replicas |
|---|---|---|---|
| 100 | none | 1 | 198 |
| 100 | 11 | 2 | 40 |
| 100 | 5 | 3 | 24 |
| 100 | 3 | 5 | 20 |
| 500 | 11 | 3 | 44 |
| 500 | 5 | 4 | 32 |
| 500 | 3 | 6 | 24 |

The table is arithmetic. The first version had a limit of 11, on the guess that hops were what mattered; the cost per message
above says the opposite, so the second had 5. Two grids then ran with the engine on 27 groups of one-core machines, one run each:

| Radix | Hops | Messages in one exchange | Step p50 / p99 | Visible p50 / p99 |
|---|---|---|---|---|
| 3 | 3 | 12 | 54 / 128 ms | 166 / 342 ms |
| 7 | 2 | 20 | 68 / 203 ms | 196 / 428 ms, with a paused worker |

That fits 1.1 ms for a hop and 0.33 ms for a message. By that model radix 3 beats 5 at 25, 80 and 430 groups, by 3 to 14%, so it
is now the only radix. Mixed radices would gain up to 8% more. Up to 9 groups exchange directly, because there the bytes, which
each hop forwards again, outweigh the messages.

## Outputs

Each gateway has its own tree, rooted at a random group, so no group relays for all gateways. At first both replicas sent every
delta, which saturated one-core gateways. In trees, one replica now sends large deltas and the other a checksum. Up to 12 groups
both still send, because the first copy is also the fastest. The gain of this change was not measured by itself.

## What went wrong

- Messages named their source but not their destination group. A worker that had moved to another group counted messages for its
  old one, ended a round early and gave a wrong answer. A relay made the same mistake with its former children. The
  whole-engine simulation found both; the worker module's own 300 seeds found neither.
- With a timeout as the only loss detection, 5% loss cut an unreplicated cluster to 19 s of timestamps in 30 s. A message of a
  later round now triggers the request at once.

## A radix for each hop

With radix 3, eleven groups needed three hops, and merging payloads at the relays took 11% of a worker's JVM. Each hop now has its own odd radix, and a relay sums only
the exchanges that lose a quarter of their rows by it. The gain of the latter was not measured. All rows are one-core workers at 300,000 transactions/s.

| Groups | Radixes | Messages in one exchange | Step p50 / p90, ms | Visible p50 / p99, ms |
|---|---|---|---|---|
| 11, scale 0.25, one run each | 11, which is direct | 20 | 112 / 168 | 293 / 558 |
| | 5, 3 | 12 | 127 / 183 | 308 / 611 |
| 79, scale 1, alternating every 7 s in one run | 9, 9 | 32 | 103 / 123 | |
| | 5, 5, 5 | 24 | 92 / 128 | |
| | 3, 3, 3, 3 | 16 | 82 / 108 | |

From the first two rows we guessed that fewer hops win everywhere, and briefly used the fewest that 12 neighbors allow. With many groups a
message is small and its fixed cost dominates. So up to 13 groups exchange directly, and more use the fewest hops that 8 neighbors allow, or else radix 3.
