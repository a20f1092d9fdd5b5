# The limits that the documents admitted

An independent model-run review listed 114 limits that the pages, journal and tests of build 5d6bf181 admitted. Each was then judged by a model
against the promises and today's code. The verdicts rest on reading; only the bugs' own entries report runs. The numbers are the review's.
A bug's id refers to `bug-ID-*.md`, which says how much of it is fixed, and the README's known issues list what is open.

## Caveats that broke a promise, and had no id

| No. | Limit | Promise | Bug | State |
|---|---|---|---|---|
| 7 | `AS OF` accepts a number that is no timestamp. The query's `now()` was that number, while views and retentions were at the timestamp before it. | All queries of one read agree | W54 | Fixed |
| 25 | A gateway's memory limits add up to more than its heap, and the reconstruction of a view for `AS OF` was in no account | No query stops a node; other users' load is a retryable error | H37 | Fixed |
| 36 | `DROP SOURCE` leaves the replication slot if the upstream or the source's gateway is down | `DROP SOURCE` drops the slot | R43 | Fixed for an upstream's outage; else a known issue |

## Limits that are as promised

| No. | Limit | Why it breaks no promise |
|---|---|---|
| 12 | A mirror that diverged under 0.1.0 stays wrong until `RESNAPSHOT` | The upgrade promises that connectors continue from their positions, and the changelog names the step and its triggers. An automatic snapshot would overwrite the only copy of what an upstream restore lost (L21). |
| 13 | A cell that overflowed under 0.1.0 has lost its sum | That release did not store it, and logged writes must replay with their original outcome. The cell stays an error, and the changelog says to set it. |
| 14, 15 | `lockstep.missed_updates` is bounded; an `add` to NULL stays NULL | Both are the stated behavior, and the second is PostgreSQL's. |
| 34 | `synchronous_standby_names` must not match a source's sessions, and a slow synchronous standby delays the mirror | It is a stated requirement on the upstream. The mirror stays at one of the upstream's commits and reports its lag. |
| 35 | A sink must read its snapshot within a time limit | The limit is stated. It is that of any scan, 10 minutes, where the page said 60 s: the gateway renews the lease (R24), and the sink spools to a file at the workers' pace. A snapshot of that duration has not been run. |
| 38 | `Producer.close()` waits through an outage; a read waits for a backfill | Both waits are promised, and `close(timeout)` and `statement_timeout` bound them. |
| 40 | A violated invariant ends its node, and differing checksums stop publication | Only a bug triggers these, and the reactions are promised: output may stall but never be wrong. |
| 49, in part | Under sustained DDL or at the spill limit, dropped state is freed after 2 s | The catalog's page states it. `AS OF` reconstructs a view from its history, and a read under way gets a retryable error. |
| 58 | A Java commit gets `OUTCOME_UNKNOWN` if its replies were lost and another instance has succeeded it, or if its user is dropped; a 401 says nothing of earlier attempts | That code is the promised exception to "an error means no effect", and it is true: the transaction applies at most once, and no reply claims more than is known. L3 chose it over a false acknowledgment. A 401 describes only its own request. |
| 63 | A source's tables are unavailable during a very large transaction, and some upstream DDL causes a snapshot | The promise is "equal to the upstream, or unavailable". Snapshots that repeat without end are R37. |
| 64 | A sink over an hour behind takes a snapshot; one view in error holds all its tables | Both are stated, and the second keeps the tables at one timestamp. |
| 65, in part | With `allow_compaction`, compacted records are skipped | That is the option's meaning. |
| 66 | A freshness bound below about 250 ms is sometimes refused | A bounded read may be refused; staleness must never be understated. |
| 67 | A slow filter's feed falls behind until its cursor expires; a feed above the buffer limit gets an error | Both are the stated limits, and give an error, never a gap. The effects on other feeds were R5. |
| 70 | A password change leaves SQL and Java connections open | As in PostgreSQL. Only feeds, requests and tokens are promised to end. |
| 72 | No lockout after failed logins; two HTTP password checks at a time | No lockout is promised, and PostgreSQL has none. The bound protects other users' CPU time. |
| 73 | 0.1.0's connector passwords stay in plaintext for 20 minutes, and in backups; table data is not encrypted | All as stated. A copy that outlived the 20 minutes was S9. |
| 74, in part | Any user can read metrics, the node list and all definitions | These need a login, and PostgreSQL's catalogs are as open. |
| 75 | Connectors default to unverified or no TLS; SCRAM has no channel binding | The defaults are libpq's and Kafka's, and verification is an option. An ignored certificate was S6. |
| 76 | 10,000 single revocations for a user; tokens of a year; credentials in URLs | Stated limits. A password change revokes all tokens, and `EventSource` can send no header. |
| 77 | Producer ids never expire, and two users can take them all | A sequence number must never apply twice, at any later time. The refusal is clear, and a superuser can retire any user's ids. |
| 82 to 85, 91, 92, 94 | Exact sums and variances of doubles; the order of evaluation; the choice among ties and equal numerics; `text` for mixed text types | SQL leaves these open, or the reference lists them. The cases that it does not leave open were W9 and W19. |
| 95 | Java's `toList()` omits the weights | Its documentation says so. |

## Checks that are not weakened

| No. | Check | Why |
|---|---|---|
| 105 | The simulation omits sockets, connectors, threads and spilling | Its page says so, and process tests cover them. |
| 107 | The upgrade test takes `0.00` for `0` | The values are equal. The release printed a scale that PostgreSQL does not, and the changelog lists the correction. |
| 108 | A connector test waits two heartbeats for a status | A status is that of its `heartbeat_timestamp`. The wait keeps an older `running` from passing the test. |
| 110 | Changed counts of merged groups and of flipped bits; an upsert in the fuzz test | Each test still makes an exact assertion, and each change follows the product's behavior or the test's own input. |
| 111 | Tests that need Java 17, the newest PostgreSQL or direct I/O, or that measure throughput, can be skipped | They are reported as skipped. `bin/test` installs the newest PostgreSQL where it can. |
| 112 | `bench` checks samples, with the engine's own operators | It reports how much it checked, and `verify` is the checker with an independent oracle. Views that it skipped silently were W29. |

## Outside the failure model

| No. | Limit |
|---|---|
| 16, 17, 31 | More disks lost at once than the model tolerates, all sequencers' disks, or every copy of a blob |
| 18 | A disk that reports an fsync which it has not done, or a node that lies |
| 60 | A majority of sequencers whose clocks are ahead |

## Limits that belong to a bug with an id

| No. | Limit | Bug | State |
|---|---|---|---|
| 1 | A mirror misses a truncation while its table is unlogged | W14 | Fixed |
| 2, 3 | A Kafka source misses compaction, or a refilled log | L20 | 2 is fixed; one case of 3 is a known issue |
| 4 to 8 | A bare number of another history is accepted as a cursor or `min_timestamp`; output after the last seal is not compared | W24 | Fixed for cursors with a fingerprint; else a known issue |
| 9 | A view's failure reaches back over published output | W25 | Fixed |
| 10, 78 | A block commits a stale decision, or counts a deleted row | W10 | Fixed |
| 11 | A pipelined request applies without its predecessor | W27 | Fixed on one connection; else a known issue |
| 19, 80 | `COPY` skips lines or changes the delimiter | L9 | Fixed |
| 20, 28, 29 | A rescaling restarts without bound; an undersized worker never serves | H22 | Partly a known issue |
| 21 | A large upstream row ends gateways | H9 | Fixed |
| 22, 26, 27 | Uncounted heap on workers | H3 | Partly a known issue; the lag of 27 is R17 |
| 23, 24 | Temporary values and wide rows pass the spill limit | H21 | Partly a known issue |
| 30 | With 3 sequencers, a restart during another's outage stalls | H24 | Known issue |
| 32 | The cluster stalled on a full disk at the peak load | H11, H35 | H11 is fixed. That either caused this run's stall is only inferred. |
| 33, 39, 41 to 43, 45, 52 to 55 | Stalls above 1 s, and slow recovery | R17 | Known issue |
| 37 | DDL with a slowly checked write never commits beside other writes | H23 | Fixed for other tables' writes; a known issue for the same table's, which include its expiring rows |
| 44 | Scanning writes stall all views | H18, R17 | Their number is bounded; one scan's stall is a known issue |
| 46, 47 | `AS OF` after a restore is refused for large changes | R6 | Fixed |
| 48, 98, 99 | `AS OF` after a restore is slow, so `verify` fails at high rates | T2 | Known issue |
| 49 | `AS OF` cannot read a dropped relation | R6 | Partly a known issue |
| 50 | Another client's snapshot expires a bare cursor | R4 | Known issue |
| 51 | Asynchronous commits understate staleness | W16 | Fixed |
| 56, 62 | Views are suspended at a limit; a rebuild makes them unavailable and expires their cursors | R2, R16 | Known issues. A rebuild is how an upgrade or a new time zone database keeps results right. |
| 57 | Errors of discarded rows reach a view | R3, R27 | Partly a known issue |
| 59 | An evicted fence lets a refused Java transaction apply | W11 | Fixed |
| 61, 69 | Timestamps from the past after an outage; a duplicate key that only `COMMIT` reports | R16 | Known issues |
| 65 | False gaps on a transactional, compacted topic | R21 | Fixed |
| 68, 113 | Uploads and oversized requests get a reset instead of an error | R1 | Fixed |
| 71 | A partitioned gateway keeps serving a revoked user | S3 | Fixed: it stops after 5 s |
| 74 | `/health` names the connectors to anyone | R16 | Fixed |
| 79 | `now()` in a write is the gateway's clock | L19 | Fixed |
| 81, 86 to 90, 93, 100 to 102 | Small differences from PostgreSQL, and the comparison's tolerance | W28, T3 | Partly a known issue |
| 96, 97, 106 | The simulation exempts its limited view | T1 | Fixed |
| 103, 104, 109 | `verify` and `bench-isolation` accept too much | T4 | Partly a known issue |
| 114 | Unspecified siblings of the connectors' earlier bugs | L6 to L8, L20, W14, H9 | The tests of the connectors found these; the report itself had no details |
