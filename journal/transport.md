# The real transport: one thread, and what TLS costs

## Problem

The design calls for up to 1,000 one-core machines, on which each thread switch and each handshake counts, and for mutual TLS
by default.

## Design

The protocol code and the sockets share one Netty event loop. Messages queued in one turn of the loop share a system call. A
connection serves both directions, whichever side opened it, which halves the handshakes and lets a command-line tool work
without a reachable port.

## TLS

On 200 one-core machines the sequencers took 22 s to form a group, because they were busy with handshakes. The table gives the
CPU time of a newly started JVM that sees one processor, for 200 simultaneous connections, and then for messages on one of
them. One run each, on a shared and busy machine.

| Variant | 200 handshakes | First GB received | Second GB | 50,000 round trips of 200 bytes |
|---|---|---|---|---|
| No TLS | 0.73 s | 1.79 s | 0.87 s | 2.95 s |
| The JDK's TLS | 6.37 s | 4.16 s | 2.06 s | 3.74 s |
| BoringSSL | 2.43 s | 2.11 s | 1.39 s | 3.04 s |
| BoringSSL, and the shared certificate as a trust anchor | 1.25 s | 1.93 s | 0.82 s | 3.26 s |

The last two rows differ only in the handshake, so their other differences show the noise. With BoringSSL the certificate chain
is still verified in Java; a peer that presents the node's own certificate needs no signature check. Session resumption was not
tried, as it cannot help a first connection.
