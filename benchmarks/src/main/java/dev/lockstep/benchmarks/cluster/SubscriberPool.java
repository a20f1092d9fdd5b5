package dev.lockstep.benchmarks.cluster;

import static dev.lockstep.benchmarks.cluster.RunClock.NANOS_PER_MILLI;
import static dev.lockstep.benchmarks.cluster.RunClock.NANOS_PER_SECOND;

import dev.lockstep.benchmarks.workload.Workload;
import dev.lockstep.client.LockstepClient;
import dev.lockstep.client.SubscriptionRequest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** All subscribers of a run, each on its own connection: 90% dashboards, 9% alerting services, 1% downstream tables. */
final class SubscriberPool {
    private static final long LIVE_TIMEOUT_NANOS = 120 * NANOS_PER_SECOND;
    private static final long MAX_LIVE_LAG_MILLIS = 1000;

    private final LockstepClient client;
    private final RunClock clock;
    private final Failures failures;
    private final SubscriberMix mix;
    private final List<Subscriber> subscribers = new ArrayList<>();
    private final List<AlertRecorder> alertRecorders = new ArrayList<>();
    private final Set<Subscriber> downstreamTables = new HashSet<>();

    /** The first alerting service, which stays connected through an outage of the others. */
    private final Subscriber probe;

    SubscriberPool(
            LockstepClient client,
            Workload workload,
            List<ViewProfile> views,
            int count,
            RunClock clock,
            Failures failures) {
        this.client = client;
        this.clock = clock;
        this.failures = failures;
        mix = new SubscriberMix(workload, views);
        List<String> invariantNames = views.stream()
                .filter(ViewProfile::isInvariant)
                .map(ViewProfile::name)
                .toList();
        for (int index = 0; index < Math.max(1, count * 9 / 100); index++) {
            AlertRecorder recorder = new AlertRecorder(invariantNames, workload.getConstantColumns(), clock, failures);
            alertRecorders.add(recorder);
            subscribers.add(new Subscriber(mix.createAlertRequest(index), recorder, failures));
        }
        probe = subscribers.getFirst();
        mix.chooseDownstreamViews(Math.max(1, count / 100)).forEach(this::addDownstreamTable);
        subscribers.addAll(createDashboards(count - subscribers.size()));
    }

    int getSubscriberCount() {
        return subscribers.size();
    }

    /** Returns the recorders of the alerting services, the probe's first. */
    List<AlertRecorder> getAlertRecorders() {
        return alertRecorders;
    }

    long getPublishedTimestamp() {
        return probe.getTimestamp();
    }

    /** Returns the longest time between two events of any subscriber since the last call. */
    long takeMaxGapNanos() {
        return subscribers.stream().mapToLong(Subscriber::takeMaxGapNanos).max().orElseThrow();
    }

    /** Connects every subscriber, and returns the nanoseconds until all were live. */
    long connectAll() {
        return connectSubscribers(subscribers);
    }

    /** Disconnects all but the probe, resumes them after a delay, and returns the nanoseconds until all were live. */
    long interruptAll(long outageNanos) {
        List<Subscriber> others = subscribers.subList(1, subscribers.size());
        others.forEach(Subscriber::disconnect);
        clock.sleepUntil(clock.getNanos() + outageNanos);
        return connectSubscribers(others);
    }

    /** Connects new dashboards at once, and returns the nanoseconds until all were live. */
    long addDashboards(int count) {
        List<Subscriber> dashboards = createDashboards(count);
        subscribers.addAll(dashboards);
        return connectSubscribers(dashboards);
    }

    /** Waits until every subscriber has received {@code timestamp}, and disconnects them. */
    void drainAndDisconnect(long timestamp) {
        waitUntilLive(subscribers, timestamp);
        subscribers.forEach(Subscriber::disconnect);
    }

    /** Returns the downstream tables, and then the other subscribers in random order. */
    List<Subscriber> listSubscribersToCheck() {
        List<Subscriber> ordered = new ArrayList<>(subscribers);
        Collections.shuffle(ordered);
        ordered.sort(Comparator.comparing(subscriber -> !downstreamTables.contains(subscriber)));
        return ordered;
    }

    private void addDownstreamTable(String viewName) {
        Subscriber subscriber = new Subscriber(SubscriptionRequest.of(viewName), _ -> {}, failures);
        downstreamTables.add(subscriber);
        subscribers.add(subscriber);
    }

    private List<Subscriber> createDashboards(int count) {
        List<Subscriber> dashboards = new ArrayList<>();
        for (int index = 0; index < count; index++) {
            dashboards.add(new Subscriber(mix.createDashboardRequest(index), _ -> {}, failures));
        }
        return dashboards;
    }

    private long connectSubscribers(List<Subscriber> group) {
        long startNanos = clock.getNanos();
        long publishedTimestamp = getPublishedTimestamp();
        group.forEach(subscriber -> subscriber.connect(client));
        waitUntilLive(group, Math.max(1, publishedTimestamp));
        return clock.getNanos() - startNanos;
    }

    /** A subscriber is live once it has reached {@code minTimestamp} and is within a second of the probe. */
    private void waitUntilLive(List<Subscriber> group, long minTimestamp) {
        long deadlineNanos = clock.getNanos() + LIVE_TIMEOUT_NANOS;
        List<Subscriber> lagging = new ArrayList<>(group);
        while (!lagging.isEmpty() && failures.getMessages().isEmpty()) {
            if (clock.getNanos() > deadlineNanos) {
                failures.addFailure("%d subscribers did not reach timestamp=%d", lagging.size(), minTimestamp);
            }
            clock.sleepUntil(clock.getNanos() + 10 * NANOS_PER_MILLI);
            long liveTimestamp = Math.max(minTimestamp, getPublishedTimestamp() - MAX_LIVE_LAG_MILLIS);
            lagging.removeIf(subscriber -> subscriber.getTimestamp() >= liveTimestamp);
        }
    }
}
