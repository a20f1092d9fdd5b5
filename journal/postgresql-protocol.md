# The PostgreSQL protocol: threads, catalogs and the cost of a statement

## A virtual thread per session

SQL sessions block on commits and scans. Event loops only frame messages, and each session runs on a virtual thread, so COPY and
portals are plain loops and backpressure is a blocking call. The price is two thread handoffs per round trip. It shows in small
transactions: a transfer in five round trips cost the gateway 310 to 420 µs, and the same writes in one pipeline 175 µs. Running
non-blocking statements on the event loop, or blocking sockets without an event loop, were not tried.

## Feeds: shared bytes for COPY, columns for cursors

COPY knows its format at the start, so all subscribers share one encoding of each delta: 0.07 to 0.17 µs a row with 8 subscribers.
A cursor can't, because each FETCH chooses its formats, and pgjdbc switches to binary at the fifth execution. Cursors share a column
batch and encode it themselves: 0.42 to 0.54 µs a row.

## Catalogs: real views and a few rewrites

psql and pgjdbc send queries with arrays, `regclass` and system functions. Canned answers would have to interpret each name pattern
and filter again, and full support would add types that no view needs. So the catalogs are SQL views over constant rows, and a short
list of rules replaces only the unsupported fragments. The rules follow psql 15 and pgjdbc 42.7, and other versions may need more.

## Binding is the cost of a statement

A prepared statement is bound for each execution, because a numeric parameter's scale is part of its type. In a profile of pgjdbc
batches, binding had 58% of the gateway's samples. Thread CPU time to bind, the best of 12 rounds, in three alternating runs:

| Statement | Before | After |
|---|---|---|
| Keyed `UPDATE` with an increment | 3.64, 4.62, 4.13 µs | 2.10, 1.79, 2.24 µs |
| `INSERT` of five values | 1.19, 1.62, 1.15 µs | 0.90, 1.05, 0.87 µs |
| Key lookup | 5.34, 4.78, 4.93 µs | 6.84, 5.05, 5.26 µs |

The changes were measured together: exact constants convert without the evaluator, an integer key skips its round-trip equality
check, and the hottest helpers use loops in place of streams. Lookups gained nothing. On a cluster, batched updates went from
8.7-9.4 µs to 6.1-7.6 µs of gateway CPU a row, though under different background load, and inserts did not change measurably. A plan
cache keyed by the parameters' scales is the next step; COPY is still about ten times faster than a batch.

## CSV as people save it

Of 73 variants of a sample file, the first version misread one (a space after each comma stayed in the text) and refused a line of
only spaces. Both now load, the former when the header shows the same spacing. Reordered columns stay an error: PostgreSQL would
load them by position, so either reading could silently be the wrong one.
