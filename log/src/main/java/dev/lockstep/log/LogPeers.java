package dev.lockstep.log;

import static java.util.Objects.requireNonNull;

import dev.lockstep.transport.Address;
import dev.lockstep.transport.Environment;
import dev.lockstep.transport.Lane;
import dev.lockstep.transport.rpc.Messenger;
import dev.lockstep.transport.rpc.Messenger.EncodedRequest;
import dev.lockstep.transport.rpc.RpcType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** One client's calls to the log nodes on one lane. It tracks which nodes are unresponsive and ranks those last. */
final class LogPeers {
    /** An unresponsive node is tried again, at the price of one hedge delay, after this many hedge delays. */
    private static final int RETRY_HEDGE_DELAY_COUNT = 20;

    private static final class Silence {
        long startMillis;
        long lastCallMillis;
    }

    private final Messenger messenger;
    private final Lane lane;
    private final Supplier<Placement> placement;
    private final Map<Address, Silence> silences = new HashMap<>();

    LogPeers(Messenger messenger, Lane lane, Supplier<Placement> placement) {
        this.messenger = messenger;
        this.lane = lane;
        this.placement = placement;
    }

    Lane getLane() {
        return lane;
    }

    Environment getEnvironment() {
        return messenger.getEnvironment();
    }

    Placement getPlacement() {
        return placement.get();
    }

    /** Returns how long a healthy node takes to answer at most; after that, an operation also tries the next node. */
    Duration getHedgeDelay() {
        return Duration.ofMillis(lane == Lane.LIVE ? 40 : 1_000);
    }

    /** Returns the ranking of {@code blob} with the unresponsive nodes moved to the end. */
    List<Address> getCandidates(BlobId blob) {
        // Responsiveness changes with the clock, so it cannot serve as a sort key.
        List<Address> candidates = new ArrayList<>();
        List<Address> unresponsiveNodes = new ArrayList<>();
        for (Address node : getPlacement().getRanking(blob)) {
            (isUnresponsive(node) ? unresponsiveNodes : candidates).add(node);
        }
        candidates.addAll(unresponsiveNodes);
        return candidates;
    }

    boolean isUnresponsive(Address node) {
        Silence silence = silences.get(node);
        long nowMillis = getEnvironment().getClock().getMonotonicMillis();
        return silence != null
                && nowMillis - silence.startMillis >= getHedgeDelay().toMillis()
                && nowMillis - silence.lastCallMillis
                        < RETRY_HEDGE_DELAY_COUNT * getHedgeDelay().toMillis();
    }

    <Q, R> EncodedRequest<R> encodeRequest(RpcType<Q, R> type, Q request) {
        return messenger.encodeRequest(type, request);
    }

    <R> void call(Address node, EncodedRequest<R> request, Consumer<R> onResponse, Consumer<Throwable> onFailure) {
        long nowMillis = getEnvironment().getClock().getMonotonicMillis();
        if (!silences.containsKey(node)) {
            silences.computeIfAbsent(node, _ -> new Silence()).startMillis = nowMillis;
        }
        requireNonNull(silences.get(node)).lastCallMillis = nowMillis;
        Duration timeout = Duration.ofSeconds(lane == Lane.LIVE ? 2 : 10);
        getEnvironment()
                .whenComplete(
                        messenger.call(node, request, timeout),
                        response -> {
                            silences.remove(node);
                            onResponse.accept(response);
                        },
                        onFailure);
    }
}
