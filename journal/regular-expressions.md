# Regular expressions

## Problem

RE2/J never returned from `'é' ~* '[À-ỹ]'`, and could not be interrupted. It also divides a match among groups by Perl's rules:
`(.*?)(\d+)(.*)` takes all of `ref4711paid`, where PostgreSQL's whole match is the shortest.

## Options

| Option | Outcome |
|---|---|
| Fold case ourselves, and keep RE2/J | Not built. It ends the loop, but gives neither the match rules nor a place to count work. |
| `java.util.regex` over a counting `CharSequence` | Not built. Perl's rules again, and exponential time becomes an error on patterns that PostgreSQL answers. |
| Our own NFA | Chosen. One pass finds the whole match. Groups are located only on demand, by a forward pass over a part and a backward pass over the rest. |

The step limit is a function of the arguments alone, because replicas must agree and a write rule cannot be canceled.

## Numbers

In ns per row of 26 characters, best of three runs on a busy machine (the first version has one run):

| Pattern | RE2/J | First version | Skipping characters that start no match |
|---|---|---|---|
| `ref [0-9]+7 ` | 477 | 632 | 493 |
| `^x` | 93 | 624 | 128 |
| `invoice` | 308 | 942 | 507 |
| Replacing `ref (\d+)` | 1,114 | 2,096 | 1,120 |

A lazy DFA would beat both, at the price of mutable state that threads share.

The random comparison found one endless loop in the first version: a non-greedy group under `*` chose the empty repetition
forever. The step limit turned it into an error instead of a hang. Afterward, 42,000 random `regexp_replace` calls differed from
PostgreSQL 15 once, on a pattern that PostgreSQL rejects as too complex.
