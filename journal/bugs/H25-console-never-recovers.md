# H25: the console's views never recovered, or the page hung

**Found by** an independent model-run test of the console.

| Symptom | Cause | Fix |
|---|---|---|
| Sorting "State per view" threw, and only 200 views were listed | Formatted sizes were compared as numbers. | The table holds bytes, formats them, and has no page limit. |
| A change of the views while the gateway was down left blank cards for good | The worker's script could not load, and nothing retried. | It is started again each second, and a card without rows turns stale. |
| Six tabs hung all requests | A browser has six connections for each host, and each feed holds one. | Web Locks admit four feeds, and further tabs name the limit. Without TLS beyond loopback there are no Web Locks, so the limit is not enforced there. |
| 40 changing views froze the page | Every update was rendered, however far behind the page was. | Updates are merged, and rendering takes at most a quarter of the time. |

**Tests.** `faults.test.js`: "lists and sorts the state...", "removes one card...", "names the limit on tabs..." and "renders a backlog...".
