package dev.lockstep.sequencer;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.sequencer.protocol.SequencerProtocol;
import dev.lockstep.sequencer.protocol.SequencerProtocol.LeaderStatus;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.Environment;
import dev.lockstep.transport.rpc.MessageType;
import dev.lockstep.transport.rpc.Messenger;
import dev.lockstep.transport.rpc.RpcType;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Delivers idempotent requests to whichever sequencer leads.
 *
 * <p>While a response is overdue, every member is asked who leads. All pending requests are sent again, in their
 * original order, when a leader with a higher term answers, and each one also when its own attempt times out. A node whose
 * link to the leader is cut reaches it through another member, except a member itself, for which Raft handles that.
 */
final class LeaderChannel {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);
    private static final long LINK_CHECK_DELAY_MILLIS = 1_000;
    static final long MAX_PROBE_INTERVAL_MILLIS = 1_000;

    /**
     * The timing of one kind of request.
     *
     * @param overdueMillis the wait after which a leader change is suspected
     * @param probeDivisor the members are probed at an interval of the wait so far divided by this
     * @param resendMillis the wait after which the request is presumed lost; later resends are spaced ever more widely
     * @param timeoutMillis the wait after which the request fails with {@code timeoutCode}
     */
    record Policy(long overdueMillis, int probeDivisor, long resendMillis, long timeoutMillis, ErrorCode timeoutCode) {
        static final Policy READ = new Policy(150, 8, 500, 10_000, ErrorCode.UNAVAILABLE);
        static final Policy WRITE = new Policy(150, 8, 500, 30_000, ErrorCode.OUTCOME_UNKNOWN);
        static final Policy BACKGROUND = new Policy(1_000, 2, 2_000, 10_000, ErrorCode.UNAVAILABLE);
    }

    private final class PendingCall<Q, R> {
        final RpcType<Q, R> type;
        final Supplier<Q> request;
        final Policy policy;
        final long startMillis = getNowMillis();
        final CompletableFuture<R> result = new CompletableFuture<>();
        long sentMillis;

        PendingCall(RpcType<Q, R> type, Supplier<Q> request, Policy policy) {
            this.type = type;
            this.request = request;
            this.policy = policy;
        }

        void sendRequest(Address destination) {
            sentMillis = getNowMillis();
            Duration timeout = Duration.ofMillis(policy.timeoutMillis);
            environment.whenComplete(
                    messenger.call(destination, type, request.get(), timeout),
                    response -> {
                        pendingCalls.remove(this);
                        result.complete(response);
                    },
                    failure -> {
                        if (failure instanceof LockstepException refusal) {
                            failCall(refusal);
                        }
                    });
        }

        void failCall(LockstepException failure) {
            pendingCalls.remove(this);
            result.completeExceptionally(failure);
        }
    }

    private final Messenger messenger;
    private final Environment environment;
    private final Set<PendingCall<?, ?>> pendingCalls = new LinkedHashSet<>();
    private final Supplier<SequencerProtocol.LeaderProbe> probeFactory;

    /** The seeds that are not known to be the members' own addresses. */
    private final Set<Address> aliases;

    private List<Address> members;
    private @Nullable Address leader;
    private int leaderTerm;
    private long lastProbeMillis = Long.MIN_VALUE;
    private boolean isPollScheduled;
    private volatile long probeResponseMillis;

    LeaderChannel(Messenger messenger, List<Address> seeds, Supplier<SequencerProtocol.LeaderProbe> probeFactory) {
        this.probeFactory = probeFactory;
        this.messenger = messenger;
        this.environment = messenger.getEnvironment();
        this.probeResponseMillis = environment.getClock().getMonotonicMillis();
        this.members = seeds;
        this.aliases = new HashSet<>(seeds);
        environment.getNetwork().setAliases(aliases);
    }

    List<Address> getMembers() {
        return members;
    }

    void setMembers(List<Address> newMembers) {
        members = newMembers;
    }

    long getMillisSinceProbeResponse() {
        return getNowMillis() - probeResponseMillis;
    }

    /** Calls the leader. {@code request} is evaluated for each attempt. */
    <Q, R> CompletableFuture<R> call(RpcType<Q, R> type, Supplier<Q> request, Policy policy) {
        PendingCall<Q, R> call = new PendingCall<>(type, request, policy);
        pendingCalls.add(call);
        if (leader != null) {
            call.sendRequest(leader);
        } else {
            probeMembers(0);
        }
        schedulePoll();
        return call.result;
    }

    /** Sends {@code message} once to the leader, if one is known. */
    <M> void sendMessage(MessageType<M> type, M message) {
        if (leader != null) {
            messenger.send(leader, type, message);
        }
    }

    private void schedulePoll() {
        if (!isPollScheduled && !pendingCalls.isEmpty()) {
            isPollScheduled = true;
            environment.getScheduler().schedule(POLL_INTERVAL, () -> {
                isPollScheduled = false;
                List.copyOf(pendingCalls).forEach(this::pollCall);
                schedulePoll();
            });
        }
    }

    private void pollCall(PendingCall<?, ?> call) {
        long waitMillis = getNowMillis() - call.startMillis;
        if (waitMillis >= call.policy.timeoutMillis) {
            call.failCall(new LockstepException(
                    call.policy.timeoutCode,
                    "no leader among sequencers=%s answered within timeoutMillis=%d".formatted(members, waitMillis)));
            return;
        }
        if (leader == null || waitMillis >= call.policy.overdueMillis) {
            probeMembers(waitMillis / call.policy.probeDivisor);
        }
        if (waitMillis >= LINK_CHECK_DELAY_MILLIS
                && members.size() > 1
                && !members.contains(messenger.getLocalAddress())) {
            messenger.checkLinks(members);
        }
        if (leader != null && getNowMillis() - call.sentMillis >= Math.max(call.policy.resendMillis, waitMillis / 2)) {
            call.sendRequest(leader);
        }
    }

    /** Probes less often the longer the wait, so that a large cluster does not flood the members during an outage. */
    private void probeMembers(long intervalMillis) {
        if (getNowMillis()
                < lastProbeMillis + Math.clamp(intervalMillis, POLL_INTERVAL.toMillis(), MAX_PROBE_INTERVAL_MILLIS)) {
            return;
        }
        lastProbeMillis = getNowMillis();
        Set<Address> respondents = new HashSet<>();
        for (Address member : members) {
            environment.whenComplete(
                    messenger.call(member, SequencerProtocol.FIND_LEADER, probeFactory.get(), PROBE_TIMEOUT),
                    status -> handleStatus(member, status, respondents),
                    this::handleProbeFailure);
        }
    }

    private void handleProbeFailure(Throwable failure) {
        if (failure instanceof LockstepException refusal && refusal.getCode() == ErrorCode.HISTORY_MISMATCH) {
            environment.halt(refusal);
        }
    }

    /** {@code respondents} collects the members that have answered one round of probes. */
    private void handleStatus(Address member, LeaderStatus status, Set<Address> respondents) {
        if (aliases.removeAll(status.members())) {
            environment.getNetwork().setAliases(aliases);
        }
        members = Stream.concat(members.stream(), status.members().stream())
                .distinct()
                .toList();
        respondents.add(member);
        boolean hasMajority =
                status.members().stream().filter(respondents::contains).count()
                        > status.members().size() / 2;
        if (hasMajority || (status.isLeader() && status.term() >= leaderTerm)) {
            probeResponseMillis = getNowMillis();
        }
        if (status.isLeader() && status.term() > leaderTerm) {
            leader = member;
            leaderTerm = status.term();
            List.copyOf(pendingCalls).forEach(call -> call.sendRequest(member));
        }
    }

    private long getNowMillis() {
        return environment.getClock().getMonotonicMillis();
    }
}
