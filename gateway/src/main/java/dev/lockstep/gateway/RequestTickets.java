package dev.lockstep.gateway;

import com.google.common.cache.CacheBuilder;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.gateway.read.EventLoopCalls;
import dev.lockstep.sequencer.SequencerClient;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.Lane;
import dev.lockstep.transport.rpc.Messenger;
import dev.lockstep.transport.rpc.RpcTimeoutException;
import dev.lockstep.transport.rpc.RpcType;
import java.time.Duration;
import java.util.Collections;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/**
 * Single-use tickets, with which a request runs at most once even if a browser or a proxy sends it again, to any gateway. Only
 * the gateway that issued a ticket knows it, so losing that gateway invalidates it. Thread-safe.
 */
public final class RequestTickets {
    private static final RpcType<Redemption, RpcType.Empty> REDEEM =
            RpcType.of(401, Lane.LIVE, Redemption.class, RpcType.Empty.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(5);
    private static final Duration LIFETIME = Duration.ofMinutes(5);
    private static final int MAX_TICKET_COUNT = 100_000;

    record Redemption(String ticket) {}

    private final Messenger messenger;
    private final SequencerClient sequencer;
    private final Set<String> unusedTickets = Collections.newSetFromMap(CacheBuilder.newBuilder()
            .maximumSize(MAX_TICKET_COUNT)
            .expireAfterWrite(LIFETIME)
            .<String, Boolean>build()
            .asMap());

    /** Call it on the event loop. */
    public RequestTickets(Messenger messenger, SequencerClient sequencer) {
        this.messenger = messenger;
        this.sequencer = sequencer;
        messenger.register(REDEEM, (_, request) -> redeemOwnTicket(request.ticket));
    }

    public String issueTicket() {
        String ticket = getPrefix(messenger.getLocalAddress()) + UUID.randomUUID();
        unusedTickets.add(ticket);
        return ticket;
    }

    /** Succeeds at most once for each ticket. */
    public CompletableFuture<?> redeemTicket(String ticket) {
        return ticket.startsWith(getPrefix(messenger.getLocalAddress()))
                ? redeemOwnTicket(ticket)
                : EventLoopCalls.callOnEventLoop(messenger.getEnvironment(), () -> redeemOtherTicket(ticket));
    }

    private CompletableFuture<RpcType.Empty> redeemOwnTicket(String ticket) {
        return unusedTickets.remove(ticket)
                ? CompletableFuture.completedFuture(new RpcType.Empty())
                : CompletableFuture.failedFuture(
                        new LockstepException(ErrorCode.INVALID_REQUEST, "its ticket is used or expired"));
    }

    private CompletableFuture<RpcType.Empty> redeemOtherTicket(String ticket) {
        return sequencer.getClusterStatus().thenCompose(status -> {
            Address issuer = status.nodes().stream()
                    .map(node -> node.address())
                    .filter(address -> ticket.startsWith(getPrefix(address)))
                    .findFirst()
                    .orElseThrow(() -> new LockstepException(
                            ErrorCode.INVALID_REQUEST, "its ticket names no node of the cluster"));
            return messenger
                    .call(issuer, REDEEM, new Redemption(ticket), TIMEOUT)
                    .exceptionallyCompose(failure -> CompletableFuture.failedFuture(
                            failure instanceof RpcTimeoutException
                                    ? new LockstepException(
                                            ErrorCode.UNAVAILABLE,
                                            "the gateway that issued its ticket did not answer",
                                            failure)
                                    : failure));
        });
    }

    private static String getPrefix(Address gateway) {
        return gateway + "/";
    }
}
