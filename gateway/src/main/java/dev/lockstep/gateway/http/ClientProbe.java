package dev.lockstep.gateway.http;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.gateway.connection.ChannelTasks;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.handler.codec.http.HttpVersion;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Finds out whether the client of a request still awaits its reply. A client that has given up may have got a refusal for
 * its retry on another gateway, which the abandoned copy must not contradict after, say, a GRANT.
 *
 * <p>A closed connection looks like one whose client has only ended its input, until a write provokes a reset. Confined to
 * the gateway's event loop.
 */
final class ClientProbe {
    /** Above the round-trip time to a client, so that the reset after the first write fails the second. */
    private static final long WRITE_INTERVAL_MILLIS = 250;

    private static final CompletableFuture<Void> CONNECTED = CompletableFuture.completedFuture(null);

    private final HttpExchange exchange;
    private final TransactionReply reply;
    private CompletableFuture<Void> probe = CONNECTED;
    private long probeTimestamp = -1;

    ClientProbe(HttpExchange exchange, TransactionReply reply) {
        this.reply = reply;
        this.exchange = exchange;
    }

    /** Returns a future that fails if the client is gone. Calls with one timestamp share a probe. At least one reply line must follow. */
    CompletableFuture<Void> checkConnected(long checkedAfterTimestamp) {
        if (!exchange.channel.isActive()) {
            return CompletableFuture.failedFuture(createDisconnectError());
        }
        if (exchange.inbox.hasInputEnded() && checkedAfterTimestamp != probeTimestamp) {
            probeTimestamp = checkedAfterTimestamp;
            probe = startProbe();
        }
        return probe;
    }

    private CompletableFuture<Void> startProbe() {
        CompletableFuture<Void> outcome = new CompletableFuture<>();
        if (!ChannelTasks.tryExecute(exchange.channel, () -> writeProbes(outcome))) {
            outcome.completeExceptionally(createDisconnectError());
        }
        return outcome;
    }

    private void writeProbes(CompletableFuture<Void> outcome) {
        writePadding();
        exchange.channel
                .eventLoop()
                .schedule(
                        () -> writePadding().addListener(written -> {
                            if (written.isSuccess()) {
                                outcome.complete(null);
                            } else {
                                outcome.completeExceptionally(createDisconnectError());
                            }
                        }),
                        WRITE_INTERVAL_MILLIS,
                        TimeUnit.MILLISECONDS);
    }

    /** Writes what a client ignores: an interim response, or a blank before the next line. HTTP/1.0 has no interim ones. */
    private ChannelFuture writePadding() {
        if (reply.hasEnded()) {
            return exchange.channel.newFailedFuture(createDisconnectError());
        }
        if (exchange.isResponseStarted()) {
            return exchange.channel.writeAndFlush(Unpooled.wrappedBuffer(new byte[] {' '}));
        }
        return exchange.request.protocolVersion().equals(HttpVersion.HTTP_1_1)
                ? exchange.sendInterimResponse()
                : exchange.channel.newSucceededFuture();
    }

    private static LockstepException createDisconnectError() {
        return new LockstepException(ErrorCode.UNAVAILABLE, "the client has closed the connection");
    }
}
