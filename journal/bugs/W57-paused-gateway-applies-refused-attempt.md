# W57: a paused gateway applies an attempt after its retry's refusal

**[Producer epochs](../producer-epochs.md) have replaced** the fences that this note describes.

**Found by** an independent model-run test of the fix for W11.

**How it showed.** A producer connected to a stopped gateway and sent a line. Its retry on another gateway got `permission_denied`. After a `GRANT` the first gateway resumed, and applied the line in 3 of 24 runs.

**Cause.** A connection got the gateway's newest timestamp when it was accepted. But it had waited in the kernel's backlog, and the accept raced with the sequencers' next message.

**Fix.** `BacklogMonitor` gives a connection the newest timestamp after which a poll of the listening socket has found no connection. It polls for each published timestamp, and every 100 ms
while only the sequencers advance. A periodic poll alone would refuse the ordinary request that follows a `GRANT` at once.

**What remains.** If the network or a full backlog (8,192 connections) holds back the last packet of the handshake, the gateway's kernel opens the connection late. That equals a proxy's new connection (W11).

**Cost.** A task and a poll on one I/O thread for each published timestamp; not measured. If that thread is not scheduled between a `GRANT` and the producer's next connection, or accepts a connection
in every iteration, a refused producer gets a retryable `outcome_unknown`.

**Test.** `HttpProducerTest.doesNotApplyACopyThatWaitsInTheBacklogOfAPausedGateway`.
