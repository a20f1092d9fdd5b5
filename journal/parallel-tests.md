# Running the test suites side by side

**Problem.** `bin/test` took 24 minutes on 32 cores. Maven starts a module only when its dependencies have passed their tests, so the suites of
`dataflow` (69 s), `worker` (163 s), `gateway` (145 s), `connectors` (410 s) and `cli` (409 s) ran in a chain, and the console's followed.

| Option | Verdict |
|---|---|
| More Maven threads | Not tried: the chain is the limit. |
| More JVMs for each module | Not enough alone: a module still lasts as long as its slowest class, which was 204 s in `connectors` and 110 s in `cli`. |
| `mvn install`, then test each module alone | Two checkouts would overwrite each other's artifacts in the local repository. |
| Select a module's tests by package name | A test in another package would silently not run. |
| Build once, then one Maven run for each module, in which the other modules only supply classes | Chosen: `bin/run-test-suites`. |

**Result.** 11 minutes in one run while other builds shared the machine: 143 s to lint and build, 423 s for the suites, bounded by `connectors`, and 95 s
for the archives of released clusters. Those run last and alone, since any other local cluster could take one of their fixed ports.

**A wrong guess.** The run before this change failed in `AsOfBeforeUpgradeIT`, with unchanged product code. The first explanation was the archive's age: that is an outage,
which the cluster crosses at about 10 s a day. So all archive tests now run the cluster under libfaketime, two hours after the archive's last write, with the same assertions.
That stays, since they would otherwise meet their timeouts within weeks, and long outages have their own tests on a simulated clock. But the test failed again. The cause was in the
product: [R120](bugs/R120-end-of-outage-shortens-history.md).

**What running side by side cost.** After two passing runs, a third on another machine failed twice.

- `ExpensiveSqlIT` ran during the first minute, beside seven starting suites, and its stalls were five times those of an idle machine. That exposed
  [R210](bugs/R210-small-read-refused-after-a-stall.md). The suites that run on a simulated clock, or only compute, got a lower priority, which [T405](bugs/T405-lowered-load-and-fixed-outage.md) has undone.
- `WorkerMemoryIT` wrote right after a refused `UPDATE` had filled the workers' headroom. The gateway learns the headroom about a second late, so the write could get the documented
  `overloaded`. The first guess was a slow machine, but three runs on two busy cores passed: it takes a fast one. Repeating the `UPDATE` reproduced it. The test was reordered and
  given retries, which [T400](bugs/T400-step-memory-refuses-small-writes.md) has undone; it also corrects this explanation.
- `PendingUpgradeTest` took over 70 s whenever it got the JVM of `SuspendedViewTest`: its upgrade rebuilt a view that the other had left suspended in their shared cluster, and its `AS OF`
  timestamp expired meanwhile. It now has its own cluster.
