# The rate of log repair

After the loss of one of three zones at the peak load, repair sent 150 MB/s into each remaining log node, beside 22 MB/s of live writes. The p99 of an input write rose to 96 ms, and the visible p99 to 395 to 519 ms.

A log node now sends at most 48 MB/s of copies while it receives input. That triples the time to full redundancy under load, so an idle cluster keeps the full rate. A controller on the write latency was not built,
because the delay arises at the receivers and in the network, which a sender does not measure. The limit has not been measured on separate machines.
