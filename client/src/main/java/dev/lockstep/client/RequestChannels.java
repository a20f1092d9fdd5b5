package dev.lockstep.client;

import dev.lockstep.client.RequestChannel.Reply;
import dev.lockstep.client.connection.Connector;
import dev.lockstep.client.protocol.Message;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.LongFunction;
import java.util.stream.Stream;

/**
 * Spreads concurrent reads over several gateways. Each read takes the first channel with the fewest outstanding reads,
 * so a client that sends one read at a time opens only one connection for them.
 */
final class RequestChannels {
    private static final int MAX_CHANNEL_COUNT = 16;

    private final List<RequestChannel> channels;
    private final AtomicIntegerArray outstandingCounts;

    /** A connection cannot fail over while a write is outstanding, so reads use it only if there is no other gateway. */
    private final RequestChannel writeChannel;

    RequestChannels(Connector connector, int gatewayCount) {
        channels = Stream.generate(() -> new RequestChannel(connector))
                .limit(Math.min(gatewayCount, MAX_CHANNEL_COUNT))
                .toList();
        outstandingCounts = new AtomicIntegerArray(channels.size());
        writeChannel = gatewayCount == 1 ? channels.getFirst() : new RequestChannel(connector);
    }

    CompletableFuture<Reply> sendRead(LongFunction<Message> messageFactory, Duration timeout) {
        int index = findLeastLoadedIndex();
        outstandingCounts.incrementAndGet(index);
        CompletableFuture<Reply> reply = channels.get(index).sendRead(messageFactory, timeout);
        return RequestChannel.forwardCancellation(
                reply.whenComplete((_, _) -> outstandingCounts.decrementAndGet(index))
                        .copy(),
                reply);
    }

    CompletableFuture<Reply> sendWrite(LongFunction<Message> messageFactory, Duration timeout) {
        return writeChannel.sendWrite(messageFactory, timeout);
    }

    private int findLeastLoadedIndex() {
        int bestIndex = 0;
        for (int index = 1; index < channels.size(); index++) {
            if (outstandingCounts.get(index) < outstandingCounts.get(bestIndex)) {
                bestIndex = index;
            }
        }
        return bestIndex;
    }
}
