package dev.lockstep.log;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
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
    /** An unresponsive node is probed after this many hedge delays without a call. */
    private static final int PROBE_HEDGE_DELAY_COUNT = 20;

    private static final BlobSlice PROBE_SLICE = new BlobSlice(new BlobId(0, 0), 0, 0);
    private static final long MIN_READ_HEDGE_NANOS = 5_000_000;
    private static final int READ_HEDGE_LATENCY_FACTOR = 3;
    private static final long READ_HEDGE_NANOS_PER_BYTE = 20;
    private static final int LATENCY_SMOOTHING_DIVISOR = 16;

    private static final class Silence {
        long startMillis;
        long lastCallMillis;
    }

    private final Messenger messenger;
    private final Lane lane;
    private final Supplier<Placement> placement;
    private final Map<Address, Silence> silences = new HashMap<>();
    private long typicalLatencyNanos;

    LogPeers(Messenger messenger, Lane lane, Supplier<Placement> placement) {
        this.messenger = messenger;
        this.lane = lane;
        this.placement = placement;
        this.typicalLatencyNanos = getHedgeDelay().toNanos();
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

    /**
     * Returns after how long a read of {@code slice} also asks the next node. For input that follows the recent latency,
     * because both replicas of a group would wait for the same node.
     */
    Duration getReadHedgeDelay(BlobSlice slice) {
        long expectedNanos = MIN_READ_HEDGE_NANOS
                + READ_HEDGE_LATENCY_FACTOR * typicalLatencyNanos
                + READ_HEDGE_NANOS_PER_BYTE * slice.length();
        return lane == Lane.LIVE ? Comparators.min(Duration.ofNanos(expectedNanos), getHedgeDelay()) : getHedgeDelay();
    }

    /** Returns the ranking of {@code blob} with the unresponsive nodes moved to the end, and probes those. */
    List<Address> getCandidates(BlobId blob) {
        // Responsiveness changes with the clock, so it cannot serve as a sort key.
        List<Address> candidates = new ArrayList<>();
        List<Address> unresponsiveNodes = new ArrayList<>();
        for (Address node : getPlacement().getRanking(blob)) {
            (isUnresponsive(node) ? unresponsiveNodes : candidates).add(node);
        }
        unresponsiveNodes.forEach(this::probeNode);
        candidates.addAll(unresponsiveNodes);
        return candidates;
    }

    boolean isUnresponsive(Address node) {
        Silence silence = silences.get(node);
        return silence != null
                && getNowMillis() - silence.startMillis >= getHedgeDelay().toMillis();
    }

    <Q, R> EncodedRequest<R> encodeRequest(RpcType<Q, R> type, Q request) {
        return messenger.encodeRequest(type, request);
    }

    <R> void call(Address node, EncodedRequest<R> request, Consumer<R> onResponse, Consumer<Throwable> onFailure) {
        long nowMillis = getNowMillis();
        long startNanos = getEnvironment().getClock().getNanos();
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
                            recordLatency(getEnvironment().getClock().getNanos() - startNanos);
                            onResponse.accept(response);
                        },
                        onFailure);
    }

    private void probeNode(Address node) {
        long idleMillis = getNowMillis() - requireNonNull(silences.get(node)).lastCallMillis;
        if (idleMillis >= PROBE_HEDGE_DELAY_COUNT * getHedgeDelay().toMillis()) {
            call(node, encodeRequest(LogProtocol.getReadType(lane), PROBE_SLICE), _ -> {}, _ -> {});
        }
    }

    private void recordLatency(long latencyNanos) {
        long sampleNanos = Math.min(latencyNanos, getHedgeDelay().toNanos());
        typicalLatencyNanos += (sampleNanos - typicalLatencyNanos) / LATENCY_SMOOTHING_DIVISOR;
    }

    private long getNowMillis() {
        return getEnvironment().getClock().getMonotonicMillis();
    }
}
