# The JVM of a one-core node

## Problem

On 40 one-core machines at the peak load, p99 was 1,784 ms in the first minutes and 679 ms ten minutes after the start.

- The JVM selects the serial collector on one core. Retained messages and history fill its old generation, and a full collection stopped a worker for
  250 to 500 ms every 70 to 90 s. On a gateway or the leader no replica hides a pause.
- The JIT compiler took 26% of a worker's JVM nine minutes after its start. Its low priority does not make it free: the hosts withheld about 4% of a core that was
  two-thirds busy, and 13 to 19% of a saturated one.

A wrong guess was that the kernel lets a busy thread finish its time slice before the event loop runs. Beside a spinning process, 90% of wake-ups took at most 0.1 ms.

## Options

158 workers ran with different options in one cluster of 200 machines, at the peak load, six minutes after the start.

| Options | Workers | Shard and event loop, % of the core | C2 compiler | Pauses: p50 / p90 / p99, ms | Pauses in 150 s |
|---|---|---|---|---|---|
| Serial collector | 40 and 40 | 22 | 4% | 19 / 35 / 67 and 19 / 30 / 54 | 28 |
| G1, with a goal of 20 ms | 39 | 22 | 3% | 15 / 27 / 73 | 47 |
| Serial, `FreqInlineSize=100`, `InlineSmallCode=800`, `MaxInlineLevel=9` | 39 | 22 | 1% | 18 / 30 / 55 | 28 |
| G1 with a goal of 10 ms, and that inlining; a later run, with a third more steps | 40 | 24 | 2% | 10 / 16 / 47 | 80 |

With the last, the gateways' pauses fell from 20 / 34 / 61 to 7 / 11 / 32 ms. It is now in `conf/one-core.options`. Its effect on visible latency was not measured
by itself.

Busier workers were compared on one shared machine: four of them, each pinned to one core with a heap of 1 GB and 27,000 transactions/s, at scale 0.06. In one run of about 200 s:

| CPU seconds: all threads; of which the C2 compiler | Serial collector, default inlining | `conf/one-core.options` |
|---|---|---|
| A checkpoint writer | 117; 43 | 85; 16 |
| The other replica of a group | 94; 32 | 71; 14 |
