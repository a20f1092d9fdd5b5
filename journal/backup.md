# Backup and restore

## Logical or physical

| Option | For | Against |
|---|---|---|
| Scan every table at one timestamp | Independent of the stored formats | Not incremental; every view backfills again; no feed history, so no cursor survives; a scan's timestamp is readable for 10 minutes at most |
| Copy the sequencers' snapshot and the blobs that it lists | Blobs are immutable, so an increment is a set difference; checkpoints already restore into any shard count | Copies the feed history too |

The second was built. The first was rejected on paper.

## Blobs that are collected during a backup

A lease on the garbage fence would have to be replicated to survive a change of leader, and a stuck backup would fill the log nodes'
disks. Instead a backup works like the live migration of a virtual machine: if a blob has gone, it takes a newer snapshot and copies the
difference, until one round is complete. The price is that it must outrun the cluster's writes.

## A timestamp between two backups

The sequencers' state cannot be rewound: it has only the newest catalog entries, and its checkpoint may be newer than the target. So
a restore starts from the earlier backup's snapshot and appends the later one's records, which carry the producers' sequence numbers,
the catalog differences and the control records. Retirements of producer ids between the two are lost, which only keeps those ids usable.

## Installing the state

Sequencers that have issued a timestamp have an identity, which log nodes store and check. A restore into a running empty cluster would
have had to undo that on every role. With `--await-restore` the elected member does not lead until the state is there. The blobs are
uploaded first, and the last chunk of the state sets the latest timestamp, so an interrupted restore leaves a cluster that still waits.

## Check against PostgreSQL

The treasury at scale 0.002 took 60,000 transactions over HTTP while two backups went to MinIO. The cluster was deleted, and restored on
6 workers instead of 2 to the midpoint of the backups. The producer stood at 23,900, the number of acknowledgments up to that timestamp.
All 250 views and 7 tables, 208,465 rows, equaled PostgreSQL's after the same 23,900 transactions.

At scale 1 the first backup needed two rounds (94 s and 55 s), and the second one. The answers of that restore were not compared. The p99 of
5.5 s during the second backup was not investigated; the same cluster had 12 s in its first 30 s, without a backup.
