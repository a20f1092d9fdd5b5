# Time zones and infinite dates

## Problem

Sessions ignored their zone. pgjdbc in Europe/Rome stored 00:30 local time as 00:30Z, and no view could ask for today in Rome.

## Where the zone lives

| Option | Outcome |
|---|---|
| In the evaluation context | Not built. Views of different zones share operators, and every stored plan, read request and write rule would need a new field. |
| A scoped value that binding reads | Not built. It fixes the creator's zone in a plain view or default, where PostgreSQL takes the user's. |
| Bind without a zone, and apply it when binding finishes | Chosen. The zone becomes a text argument, so no stored format changes, and an expression without one means UTC, as in 0.1.0. |

Constant folding has to wait for the zone. The first version missed `generate_series`, which is expanded during binding: it lost
the last day of a series across 27 October. In a plain view it would also have given a reader in New York the day before, so
calendar days are now generated as local times.

## Local time is not monotonic

A temporal filter assumed that a row's result changes once. With `booked_at > now() - interval '1 day'` in Rome it changes three
times in the repeated hour. The first design was a union of two filters, for three crossings. It fails on paper:
`now() - interval '210 days'` maps October's repeated hour onto March's skipped one, which gives five.

So a bound is now a set of crossings, and each step of the clock expression has an inverse on such sets (`ClockBounds`). One
crossing is a plain word, so the operator's usual path gains one branch. The same mechanism lifted the refusal of
`now() - interval '1 month'`, and its saturating steps fixed the overflow of `current_date - d <= 2147483647`.

## Cost of infinity

The two infinities are the extreme inline words, so comparison, hashing and storage are unchanged. Arithmetic needs a test.
Generated kernels, 1,024 rows, best of three runs on a busy 32-core machine, in ns per row:

| Expression | 0.1.0 | Now |
|---|---|---|
| `ts + interval '60 s'` | 1.2 | 1.4 |
| `ts + interval '1 day'` | 8.2 | 8.1 |
| `ts::date` | 1.2 | 1.4 |
| `date_trunc('hour', ts)` | 1.6 | 1.7 |
| `d + 30` | 0.7 | 0.7 |
| `d - date '2020-01-01'` | 0.5 | 0.8 |

With two comparisons for the test instead of one, the first line was 0.4 ns above 0.1.0 instead of 0.2.
