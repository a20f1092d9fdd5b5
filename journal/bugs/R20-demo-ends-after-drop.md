# R20: dropping a view ended the demo and deleted its cluster

**Found by** an independent model-run test of the console.

**Cause.** The demo invites its user to connect, but it is a benchmark run. A feed that ends fails the run, and the end of the run deleted the temporary cluster, with the user's own tables.

**Fix.** Without `--duration` the demo reports why its load stopped, and keeps the cluster until Ctrl-C. The load itself stops, because its checks need their views.
In the console, the second click of a double click on Remove is ignored, and "First 200 of N rows" is outside the scroll box.

**Tests.** `BenchIT.keepsTheDemosClusterAfterAViewIsDropped`, and `faults.test.js`: "removes one card..." and "renders a backlog...".
