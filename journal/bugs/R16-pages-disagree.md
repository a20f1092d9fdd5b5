# R16: pages contradicted each other or the product

**Found by** an independent model-run review of the promises, and a model-run test of a desk's working day.

**How it showed.** One page stated a promise without conditions, and another gave the measurement or limit that breaks it. `docs/verification.md` said "Holds" for all.

**Cause.** Each page was written with its own feature, and a limit was recorded only where it was found.

**Fix.** No promise was weakened. A page that states one now names its exceptions and links to the README's known issues, and "Holds" stands only where none contradicts it.
"Open" below means that the pages agree and the product still falls short.

| Subject | Verdict |
|---|---|
| D1 p99 of 1 s, D2 large writes, D3 isolation | Open (R17). The guarantees, verification and isolation pages say when. |
| D4 slow workers | Open (R17). "None" means no failed request, and the page gives the latency. |
| D5 state size and recovery | Open (R17, H3). No state above 107 GB a replica has been run. A one-hour run of `verify` is said to have passed, but no record of it was found, so the page claims none. |
| D6 durability | Consistent: the promise names its failure model. There is still no backup command. |
| D7 recovery without an operator | Seed 293 passes (H22). Open: H13, H24 and the rest of H22. |
| D8 suspended views, D9 `cluster start` | Open, and added to the known issues. |
| D10 valid cursors | Partly fixed (R4). Open: its rest, and the cursors of a rebuilt view, which were added. |
| D11 foreign cursors, D12 final output | Fixed for cursors with a fingerprint, open for bare ones (W24). |
| D13 `AS OF` | Partly fixed. Open: R6 and T2. "Over 20 s" is the right figure; see [verification.md](../verification.md). |
| D14 freshness bounds | Understated lag is fixed (W16), except under clock skew between a standby and its primary. That was added; for the waits, see [their own entry](R16-public-health-and-waiting-bounded-reads.md). |
| D15 an event every 250 ms, D16 timestamps from the past | D15 is open, and was added. D16 is [fixed](R16-default-now-in-catch-up.md). A majority of fast clocks is outside the failure model. |
| D17 exact money | Consistent: a column's scale asks for the rounding, as in PostgreSQL, and an `add` is refused instead of rounded. |
| D18 change streams | Consistent: an update of a key is malformed, and a missed update appears at its timestamp and stays for at least a minute. |
| D19 PostgreSQL's answer | Row locks (W10) and `COPY` (L9) are fixed. Open: T3, and the late duplicate key of a large transaction, which was added. |
| D20 runtime errors | Fixed (R3, W9) but for R27. The SQL reference now agrees with the planner's page on what guards an expression. |
| D21 defaults | The SQL reference was wrong about change streams. The gateway's clock is no longer used (L19). |
| D22 connectors | Compaction (L20) and `UNLOGGED` (W14) are fixed. Open: the rest of L20. |
| D23 authentication | The security page now has `--allow-plaintext`. `/health` lists the connectors only with credentials. |
| D24 feed buffers | The security page was wrong. The isolation page has all limits, from `ChannelFeedSink` and `EventQueue`. |
| D25 upgrades | Releases cannot share a cluster; only JDKs can differ. The client's version is still 0.1.0 although its protocol has changed, which its page says. |
| D26 headline latency | The pages name the headline figure. Most scaling runs recorded only the other one. |
| The slot after a failover; a promotion that lost nothing; a sink's dropped column | The connectors' fixes had already corrected these. |
| A sink whose connection is dropped silently | Still `lagging` for 300 s, which the page now says. |
| `13.02.2024` in `COPY` | The page now says that `01.02.2024` is refused. |
| The random queries | The page claimed 10,000 of the `shortcuts` workload, of which 4,000 were run. |

**Not reproduced.** The standby's clock skew follows from reading the code and the pages.

**Test.** This change has only prose. A one-off script checked the relative links and anchors. The known issues that were added here have expected-to-fail tests in
`UnattendedRecoveryTest`, `ReadAvailabilityTest`, `BoundedReadDuringBackfillTest`, `ClusterRestartTest`, `LateDuplicateKeyTest` and `PublicHealthTest`. The standby's clock skew has one
with injected times, in `ProbeTest`. The interval of a feed on hundreds of machines has none.

**The standby's lag has no fix with the documented privileges.** A standby that is 45 s behind a primary whose clock is 45 s ahead replays the same commit times, at the same moments, as a current standby of a
primary with the right clock. Only `pg_stat_wal_receiver` relates the two clocks. It needs `pg_read_all_stats`, has no row while the standby is disconnected, and cannot tell a delay in the network from skew.
This is reasoning; no skewed primary was run.
