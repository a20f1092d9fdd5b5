package dev.lockstep.sequencer.raft;

import dev.lockstep.transport.Environment;
import io.microraft.RaftConfig;
import io.microraft.RaftNode;
import io.microraft.executor.RaftNodeExecutor;
import io.microraft.report.RaftTerm;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Random;
import java.util.concurrent.TimeUnit;

/**
 * Runs MicroRaft on the event loop, in scaled time.
 *
 * <p>MicroRaft's heartbeat settings are whole seconds, so one of its seconds is a tick of 50 ms. While the majority's
 * disks are slower than that, a tick is as long as their fsync, because otherwise no election could finish in time.
 * Repeated elections, which mean starved machines more often than failed ones, lengthen the tick for a while too.
 */
final class RaftRuntime implements RaftNodeExecutor {
    private static final long MIN_TICK_MILLIS = 50;
    private static final long MAX_TICK_MILLIS = 1_000;
    private static final long ELECTION_MEMORY_MILLIS = 30_000;
    private static final int TOLERATED_ELECTION_COUNT = 3;
    private static final int MAX_BACKOFF_DOUBLINGS = 3;
    private static final int LEADER_TIMEOUT_TICKS = 6;
    private static final int ELECTION_TIMEOUT_TICKS = 3;

    /** A follower gets one batch in each round trip, which at 50 ms must far exceed the leader's 1,000 entries a second. */
    private static final int MAX_APPENDED_ENTRY_COUNT = 256;

    /** MicroRaft adds a random value below 100 of its milliseconds to the election timeout. */
    private static final int JITTER_FACTOR = ELECTION_TIMEOUT_TICKS * 1_000 / 100;

    private final Environment environment;
    private final RaftStorage storage;
    private final MemberSamples samples;
    private final Deque<Runnable> tasks = new ArrayDeque<>();
    private final Deque<Long> electionMillis = new ArrayDeque<>();
    private int lastLeaderTerm;
    private boolean isRunningTask;
    private long lastNanos;
    private long scaledNanos = TimeUnit.HOURS.toNanos(1);

    RaftRuntime(Environment environment, RaftStorage storage, MemberSamples samples) {
        this.environment = environment;
        this.storage = storage;
        this.samples = samples;
        this.lastNanos = environment.getClock().getNanos();
    }

    /** Returns a builder with this runtime's executor, clock, jitter and timeouts. */
    RaftNode.RaftNodeBuilder createNodeBuilder(int snapshotEntryCount) {
        RaftConfig config = RaftConfig.newBuilder()
                .setLeaderHeartbeatPeriodSecs(1)
                .setLeaderHeartbeatTimeoutSecs(LEADER_TIMEOUT_TICKS)
                .setLeaderElectionTimeoutMillis(ELECTION_TIMEOUT_TICKS * 1_000L)
                .setAppendEntriesRequestBatchSize(MAX_APPENDED_ENTRY_COUNT)
                .setCommitCountToTakeSnapshot(snapshotEntryCount)
                .setTransferSnapshotsFromFollowersEnabled(false)
                .setRaftNodeReportPublishPeriodSecs(1_000)
                .build();
        InstantSource time = () -> Instant.ofEpochMilli(advanceClock());
        return RaftNode.newBuilder()
                .setConfig(config)
                .setExecutor(this)
                .setClock(time.withZone(ZoneOffset.UTC))
                .setRandom(new Random(environment.getRandom().nextLong()) {
                    @Override
                    public int nextInt(int bound) {
                        return super.nextInt(bound * JITTER_FACTOR);
                    }
                });
    }

    /** Returns whether an fsync of {@code durationMillis} exceeds the shortest tick, but not the longest timeout of a leader. */
    static boolean isTolerablySlowSync(long durationMillis) {
        return durationMillis > MIN_TICK_MILLIS && durationMillis < LEADER_TIMEOUT_TICKS * MAX_TICK_MILLIS;
    }

    /** Returns the real time that a candidate has at least to collect its votes. */
    long getElectionTimeoutMillis() {
        return ELECTION_TIMEOUT_TICKS * getTickMillis();
    }

    /** Counts an election for each new term that has a leader. */
    void observeTerm(RaftTerm term) {
        if (term.getLeaderEndpoint() != null && term.getTerm() > lastLeaderTerm) {
            lastLeaderTerm = term.getTerm();
            electionMillis.add(environment.getClock().getMonotonicMillis());
        }
    }

    /** Runs {@code task} at once, or after the current task, so that a message is handled before the next is filtered. */
    @Override
    public void execute(Runnable task) {
        tasks.add(task);
        if (isRunningTask) {
            return;
        }
        isRunningTask = true;
        try {
            while (!tasks.isEmpty()) {
                tasks.removeFirst().run();
            }
        } catch (RuntimeException | Error violation) {
            environment.halt(violation);
        } finally {
            isRunningTask = false;
        }
    }

    /**
     * MicroRaft submits only its flush task, which counts the leader's whole log as durable. Running it when that is
     * true keeps the fsync off the event loop, and lets the followers commit without a leader whose disk is slow.
     */
    @Override
    public void submit(Runnable task) {
        storage.runWhenIdle(() -> execute(task));
    }

    @Override
    public void schedule(Runnable task, long delay, TimeUnit unit) {
        Duration scaledDelay = Duration.ofNanos(unit.toNanos(delay) / 1_000 * getTickMillis());
        environment.getScheduler().schedule(scaledDelay, () -> execute(task));
    }

    private long advanceClock() {
        long nowNanos = environment.getClock().getNanos();
        scaledNanos += (nowNanos - lastNanos) * 1_000 / getTickMillis();
        lastNanos = nowNanos;
        return TimeUnit.NANOSECONDS.toMillis(scaledNanos);
    }

    private long getTickMillis() {
        long forgottenMillis = environment.getClock().getMonotonicMillis() - ELECTION_MEMORY_MILLIS;
        while (!electionMillis.isEmpty() && electionMillis.getFirst() < forgottenMillis) {
            electionMillis.removeFirst();
        }
        int doublings = Math.clamp(electionMillis.size() - (long) TOLERATED_ELECTION_COUNT, 0, MAX_BACKOFF_DOUBLINGS);
        return Math.clamp(samples.getMedianSyncMillis(), MIN_TICK_MILLIS << doublings, MAX_TICK_MILLIS);
    }
}
