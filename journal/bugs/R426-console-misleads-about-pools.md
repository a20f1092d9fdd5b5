# R426: the console froze all cards for one pool, and misled about a slow one

**Found by** an independent model-run test of the console in Chromium.

| Fault | Cause | Fix |
|---|---|---|
| A dead pool froze every card | The gateway's retryable refusal is a comment, which the page took for a closed connection, so it never probed the views singly | It is a refusal. The pool's cards keep their rows and say what they wait for. |
| The header was green beside a slow or dead pool | The warnings ignored the pools | They name the pool |
| A slow pool's view had no CPU time | Its counter advances once a step, which outlasted the window of 5 s | 30 s for other pools |
| "Busiest view" and "Steps wait for" on an idle cluster | Shares of almost nothing | The figure is absolute and names the default pool. The worker is named only under load. |
| A renamed view was "Dropped"; a mistyped filter stayed; -0 showed as 0 | | "Dropped or renamed"; a new filter replaces that of a card in error; the sign is shown |

Two more were fixed later. A view whose name has a comma could not be watched, because `/v1/subscribe` split its list at every comma; it now accepts double quotes. `lockstep demo` printed "Some checks failed" on SIGTERM,
because its shutdown hook stopped the cluster under the running load.

**Tests.** `FeedDefinitionTest.subscribesThroughHttpToAViewWhoseNameHasAComma`, `BenchIT.reportsNoFailedChecksWhenTheDemoIsStopped`, and the console's "watches a view whose name has a comma", "shows a pool's lag and its failure", "keeps the other cards live while a pool is down" and "replaces a mistyped filter, and shows a negative zero". The longer window has none.
