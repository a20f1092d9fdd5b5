# L12: `cluster start` on a copy of a running cluster printed the original's URL

**Found by** an independent model-run test of the operator's tools.

**Symptom.** The command succeeded although none of its nodes ran, and a `DELETE` at the printed URL emptied the original's table.

**Cause.** It accepted any listener and any `/health` on its ports.

**Fix.** It starts no node unless the ports of all stopped nodes are free, because a part of a copy would join the original with the same
secret. It then waits until each node's own process holds its listening sockets, which covers two concurrent starts.

A sibling: a new cluster took the ports of one that was stopped or still starting, so concurrent tests failed now and then. Ports are now
reserved by symbolic links in a directory for each user under the temporary directory, for as long as the cluster's directory exists.

**Cost.** A start on ports that are in use fails after 10 s, which a killed process may need to release them.

**Tests.** `LocalClusterTest.startsNoNodeWhileAnotherProcessServesOnItsPorts` and
`allocatesNoPortOfAStoppedClusterUntilItsDirectoryIsDeleted`.
