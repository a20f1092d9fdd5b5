# Sinks store whole cursors

## The problem

A sink stored a timestamp, and made a cursor of it at each connection with the history of the cluster that it then ran in. The feed's check of that cursor could
therefore never fail. The only protection was an epoch id in the owner's text, which the sink looked up with a rule of its own.

The first guess was that any restore to an earlier point defeats that. It does not: a later timestamp of the original lies in the restored cluster's new epoch, so the ids differ.
The two rules disagreed in two cases. A copy that [adopts its last timestamp](cursor-lineage.md#the-last-timestamp-of-a-copy) accepted the original's rows of that timestamp, which may
come from other transactions. And an owner without an epoch was continued from any number that the history had not skipped.

## Options

| Option | Verdict |
|---|---|
| A column `cursor` in `lockstep_cursors` | Readers could pass it to a feed. But only the table's owner may add a column, and sinks with different users share the table. |
| **The lineage of the feed's event replaces the epoch in the owner's text** | Chosen. A lineage id is the low 62 bits of an epoch id, so the rows of build 2bbc5462 are cursors after masking, with no migration. |

`ClusterHistory.containsCursor` is now the only rule, and the feed gets the stored cursor unchanged. A row with a bare timestamp causes a snapshot. `SinkClaimTest` has the cases.
