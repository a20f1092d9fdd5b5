# Append-only state for lookup joins

## Problem

A join of postings with accounts must keep its left input, because an account can move to another branch. That state is
written twice per transaction and read about once per 2,000. In a hash table with a chain per join key, a write took five
or six cache misses (slot, row, group slot, group head, and the same again to remove), 250-500 ns. Six such joins were half
of the 10.6 us that a treasury transaction took at first.

## Options

| Option | Verdict |
|---|---|
| Tune the hash table | Kept for other state. Its misses remain: about 100 ns per row at best. |
| One log with a chain per hash slot | One miss per append, but compacting a hot key walks a chain of up to a million dependent misses, at 200 ns each. Not built. |
| Small buckets with tags or Bloom filters | Cheap lookups, but the directory no longer fits the cache: three misses per append. Not built. |
| Large unsorted buckets, consolidated when they double | Chosen: `DeltaTable`. |

## Design

A row is appended to the bucket of its join key without any comparison. A bucket of about 2,048 rows is consolidated in the
second-level cache when it has grown by a factor that differs between buckets; equal thresholds would make all buckets due
in one step. The join is linear in its left input, so a lookup may return unconsolidated rows.

- A lookup scans the bucket. A bucket that is scanned more than four times between rewrites is split, down to 32 rows, so a
  join whose right side changes often adapts by itself.
- A key with millions of rows splits further by the hash of the whole row, which bounds every rewrite.
- Rows before and after the checkpoint mark are consolidated separately. The increment is then just the later rows, its sum
  is the same on both replicas, and a restore appends without probing.

## Results

All joins of the treasury plan took 4,842 ns per transaction before and 1,923 ns after, at scale 0.1. That step also
includes the optimizer's prejoin of accounts with customers, which reduced six large joins to three.
A join that the plan change left alone (branch, segment, currency and risk band with branches) stayed at about 90 ns per row
at that scale, where its old hash table fitted the cache, so small state gains nothing.

The same structure holds the input of MIN and MAX, which is read only when an extremum is retracted.

## Costs

- The estimate was 60 ns per row. It is 65-130 ns, and up to 200 ns when all threads compete for memory. Rewrites are more
  than half of that.
- Up to 2.5 times the live rows are stored, and up to 5.5 times in tables below 128 MB. That slack took
  the largest small join from 263 to 236 ns per transaction (means of two paired runs each).
- Large tables offset the slack by [packing the rows that a checkpoint holds](checkpoints.md#history), until [runs](immutable-runs.md) replaced that.
- Replicas store different numbers of rows, so the deterministic limit on state size cannot count this state.
- With a right side that changes on every transaction, single lookups took 1,300 ns: five dependent misses and a scan.
  Prefetching 32 buckets at a time and splitting sooner took an auction join from 280 to 195 ns per transaction.
