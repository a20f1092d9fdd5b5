# The submission that CI refused

A submission on top of 5d6bf181 added backups, schema changes, system catalogs and speed work. CI refused it, because an oversized HTTP request got a connection
reset instead of its response (R1). Its separate commits, the last of them the one after 195d855, were lost. Its tree is efaaa075, which da412086 merges without its content.

None of its features landed, since they had no independent test. Its fixes of bugs that 5d6bf181 has were written again, each with a `bug-` file here.

Its changes to `Pacer` and `TimestampIssuer` are speed work: pipelined timestamps, batch collection and longer idle intervals. Its review listed defects in `CheckpointConfirmer`,
`Producer.switchDraft`, `FileDisk.readBuffered`, savepoints, backups and `CREATE TABLE AS`. That code exists only in its tree, so they are no bugs of main.
