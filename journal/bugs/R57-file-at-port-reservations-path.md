# R57: a file at the port reservations' path keeps a local cluster from starting

**Found by** model-run work on the port reservations; the commit does not record how. An independent model-run test of the operator's tools had noted that their path is predictable.

**How it showed.** No failing run is recorded. By the code, `cluster start` failed if a file or a dangling link occupied that path in the temporary directory, where any user can create one.

**Cause.** `PortReservations` used its fallback directory only if the path was another user's directory. A failure to create the directory ended the command.

**Fix.** Any failure to create or inspect the directory selects the fallback (commit cfa54d84).

**Cost.** Clusters that use the fallback do not see each other's reservations.

**Test.** `LocalClusterTest.keepsNoPortReservationsAtAPathThatIsNotADirectory`.
