# One word for every value

## Problem

The engine has to run any schema with PostgreSQL's types at a few microseconds for each transaction. The reference
measurements put an off-heap hash update with batched probes at about 25 ns, and a `HashMap` of row objects at about
1,000 ns, so rows had to be fixed-width and free of objects. Text, 38-digit numerics, NULL and runtime errors do not
have a fixed width.

## Options

These were weighed on paper before any code existed. Only the chosen one was built, so there are no figures for the
others.

| Option | For | Against |
|---|---|---|
| A typed vector for each SQL type, with null bitmaps | Conventional; narrow columns | Every operator, table and codec needs a case for each type, or generated code for all of them |
| 16-byte strings and 128-bit numerics | No shared pool | Doubles the width of the commonest columns (`currency`, `balance`); long strings still need a heap |
| One tagged 64-bit word, with a pool for what does not fit | Operators see only `long`; equality is one comparison | A pool lookup for each long string that enters a shard; the pool is on the heap and does not spill |

## Choice

The tagged word. The lowest 2^40 words are reserved for NULL, errors and handles.

- A first idea reserved half of the range, which would make the overflow check of a sum a single test. It was dropped
  because half of all random 64-bit ids would then be interned.
- The pool counts references rather than marking from the tables. A marking pass over 10 GB of state would have to be
  incremental, and counts cost nothing for inline words.
- Errors as values replace a separate error stream for each expression. `CASE` guards them for free, and a shared
  aggregate can keep an error inside one group, so views that share it do not see each other's errors.

## What it costs

- A numeric's scale belongs to its type wherever that can be derived. `coalesce(amount, 0)` prints `0.00` where
  PostgreSQL prints `0`. Exact trailing zeros would need a count for each scale in every sum.
- A `uuid` and text above 7 bytes are always interned, so tables keyed by them are slower than those with integer keys.

# Steps instead of pipelined timestamps

A shard finishes timestamp t before it starts t + 1. Only the fetch of input runs ahead. Between steps the state is
exactly that of one timestamp, which keeps reads, checkpoints and the pool's sweep simple. The cost is that a step takes
the sum of its stages' slowest shards, less what [deferred operators](thread-scaling.md) absorb, and that on many machines the network round trips of all stages add up;
[scale.md](scale.md) has those figures.
