# R335: a restore took a starting node for an exited one

**Found by** one failure of `BackupIT`: "gateway-0 exited; ... repeat the restore".

**Wrong guesses.** A port clash, and the JVM's class archive.

**Cause.** A local node was identified by its pid and the last argument in `/proc/PID/cmdline`. That file is empty during an `exec`, and a launch has four: `setsid`, `nice`, `env` and the script, before the JVM.
`cluster start` waited until it had seen each node once, which proves nothing about the next `exec`. A restore then polls all nodes at once, and the gateway is the one that starts last. `stop` and a concurrent `start` could miss a node likewise.

**Fix.** A process is also the node if its standard output is the node's log file, which no `exec` changes. The command line still identifies a node whose log has been rotated. The restore's error now quotes the log.

**Test.** `LocalClusterTest.findsEachNodeDuringTheExecsOfItsLaunch`.
