# Evolving stored formats

## Problem

Raft commands, snapshots, the topology and group manifests were written in the order of their records' fields, so any new
field broke every released data directory. Five changes needed new fields at the same time.

## Options

| Option | Result |
|---|---|
| A frozen copy of each released record, and a conversion | About 25 records to copy again for each release. Not built. |
| `.proto` files and generated classes | A second declaration of every record, plus the conversion above for 0.1.0. Not built. |
| The Protobuf wire format, derived from the records | Chosen. A new member takes one `@Tag`. Leaving the tagged members out gives exactly the positional format of 0.1.0, so its migration needs no second declaration. |

Messages between nodes stay positional: a cluster runs one release, and they are on the hot path.

## The pinned directory

`cli/src/test/released/0.1.0.tar.xz` is 1.4 MB. Building the release in CI would need the git history and half a minute more. The
archive includes the PostgreSQL and Kafka directories, because a connector's position means nothing without its slot or topic.
