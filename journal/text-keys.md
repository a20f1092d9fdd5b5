# Text keys

## Problem

An update by a 16-byte text or UUID key, under a grouped sum and a join, cost 2 to 3 times one by `bigint`. With `bigint` it takes about 200 ns and misses the cache six times. A text key adds
three misses, a hash, a comparison and 16 bytes of output, so the roofline is about 1.5 times.

The pool's prefetch loops computed addresses and tested for handles between their loads, so few misses overlapped.

## Changes

Addresses are now computed first and loaded in a loop of plain loads, also for the bytes of longer values. Short values are encoded without the varint writer. The router, which only
hashes and forwards values, uses a pool without an index. Nanoseconds of CPU time per update on 1,000,000 rows, [alternating in one JVM](updates-as-columns.md#method), one run each:

| Key | Shards | Before | After |
|---|---|---|---|
| `bigint` | 1 | 199 | 199 |
| Text | 1, which has no router | 393 | 309 |
| Text | 3 | 678 | 461 |

That is 1.55 times `bigint`, so the goal of 1.3 is missed. Reaching it needs the key's bytes in the table's row, and so a second representation of values in every operator.

Two further changes were measured only in commit efaaa075, on 30 views of a ride-hailing schema. `CallCache`, which keeps the text and numeric results of a call within a chunk, gained 5%.
Adding sums of doubles without decoding them into tree maps gained 7%.

## What failed

An index for each value length, in that commit. We expected a small index of computed numerics to stay cached, but it does not survive the rest of a step.
