package dev.lockstep.gateway.feed;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import dev.lockstep.dataflow.output.OutputChecksum;
import dev.lockstep.dataflow.output.ViewError;
import dev.lockstep.query.feed.FeedEvent;
import dev.lockstep.worker.output.CompletedTimestamp;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Subscribers that consume one sequence of timestamps together: the live one, or a stretch of history. It is owned by
 * one thread at a time.
 *
 * <p>Invariant: the buffer of a subscriber's view i holds the sum of that view's filtered deltas in {@code
 * (viewCursors[i], position]}. Subscribers with the same interval get their events at the same timestamps, so that
 * they share buffers.
 */
final class FanOut {
    /** In history, merged events are spaced ever more widely, up to this, because only the last one matters. */
    private static final long MAX_CATCH_UP_SPACING_MILLIS = 8000;

    /** Feeds with a longer interval than this are also checked between their events, to free those that have ended. */
    private static final long CLEANUP_INTERVAL_MILLIS = 1000;

    private static final int MAX_PREFERRED_ROW_COUNT = 512;

    private record Member(Subscriber subscriber, DeltaBuffer[] buffers) {}

    /** The subscribers with one interval. */
    private static final class IntervalGroup {
        final long intervalMillis;
        final List<Member> members = new ArrayList<>();
        long lastEventTimestamp;
        long lastCleanupTimestamp;
        long catchUpSpacingMillis;

        IntervalGroup(long intervalMillis) {
            this.intervalMillis = intervalMillis;
        }

        long getSpacingMillis(boolean isLive) {
            return Math.max(intervalMillis, isLive ? 0 : catchUpSpacingMillis);
        }

        boolean isDue(long timestamp, boolean isLive) {
            return timestamp - lastEventTimestamp >= getSpacingMillis(isLive);
        }
    }

    private final FeedSource source;
    private final BufferSet buffers;
    /** Shorter intervals come first, since they are the more latency-sensitive. */
    private final SortedMap<Long, IntervalGroup> groupsByInterval = new TreeMap<>();

    private final BiConsumer<Subscriber, List<CompletedTimestamp>> blockedHandler;
    private List<CompletedTimestamp> historyPage = List.of();
    private List<ViewError> errors = List.of();
    private OutputChecksum checksum = OutputChecksum.UNKNOWN;
    private long position;
    private long selectionVersion;

    /** Passes a subscriber whose sink is full to blockedHandler, with the current page of history if any, and forgets it. */
    FanOut(long position, FeedContext context, BiConsumer<Subscriber, List<CompletedTimestamp>> blockedHandler) {
        this.buffers = new BufferSet(context.bufferAccount());
        this.source = context.source();
        this.position = position;
        this.blockedHandler = blockedHandler;
    }

    /** Returns the last timestamp that was applied. */
    long getPosition() {
        return position;
    }

    /** Returns the least selection version of a live timestamp that has the rows of all subscribers. */
    long getSelectionVersion() {
        return selectionVersion;
    }

    IntSet getViewIds() {
        return buffers.getViewIds();
    }

    boolean isEmpty() {
        return groupsByInterval.isEmpty();
    }

    /** Adds a subscriber whose start timestamp is not below the position. */
    void addSubscriber(Subscriber subscriber) {
        DeltaBuffer[] viewBuffers = new DeltaBuffer[subscriber.views.size()];
        Arrays.setAll(viewBuffers, viewIndex -> buffers.acquireBuffer(subscriber, viewIndex));
        addMember(new Member(subscriber, viewBuffers));
    }

    /** Takes over the subscribers of other, whose position is not below this one's. */
    void adoptSubscribers(FanOut other) {
        buffers.routeAllDeltas();
        other.buffers.routeAllDeltas();
        IdentityHashMap<DeltaBuffer, DeltaBuffer> imported = new IdentityHashMap<>();
        for (IntervalGroup group : other.groupsByInterval.values()) {
            for (Member member : group.members) {
                Arrays.setAll(
                        member.buffers(),
                        index -> imported.computeIfAbsent(
                                member.buffers()[index], buffer -> buffers.importBuffer(buffer, other.buffers)));
                addMember(member);
            }
        }
        other.releaseMemory();
    }

    /** Returns the memory of a fan-out that is being discarded. */
    void releaseMemory() {
        buffers.releaseMemory();
    }

    List<Subscriber> getSubscribers() {
        return groupsByInterval.values().stream()
                .flatMap(group -> group.members.stream())
                .map(Member::subscriber)
                .toList();
    }

    /** Applies the timestamps that follow the position, and delivers the events that are due. */
    void applyTimestamps(List<CompletedTimestamp> timestamps, boolean isLive) {
        historyPage = isLive ? List.of() : timestamps;
        int start = 0;
        for (int index = 0; index < timestamps.size(); index++) {
            CompletedTimestamp completed = timestamps.get(index);
            checkSuccessor(
                    completed, index == 0 ? position : timestamps.get(index - 1).timestamp());
            if (index + 1 == timestamps.size()
                    || !timestamps.get(index + 1).errors().equals(completed.errors())
                    || groupsByInterval.values().stream()
                            .anyMatch(group -> group.isDue(completed.timestamp(), isLive))) {
                enqueueRun(timestamps.subList(start, index + 1));
                flushDueGroups(isLive);
                start = index + 1;
            }
        }
        historyPage = List.of();
    }

    /** Applies a usable range of {@link MergedHistory}. */
    void applyMergedRange(List<CompletedTimestamp> timestamps) {
        long previous = position;
        for (CompletedTimestamp completed : timestamps) {
            checkSuccessor(completed, previous);
            previous = completed.timestamp();
        }
        enqueueRun(timestamps);
        buffers.routeUnconsolidatedDeltas();
        flushDueGroups(false);
    }

    private static void checkSuccessor(CompletedTimestamp completed, long previous) {
        if (completed.previousTimestamp() > previous || completed.timestamp() <= previous) {
            throw new IllegalStateException("timestamp=%d with previousTimestamp=%d does not follow %d"
                    .formatted(completed.timestamp(), completed.previousTimestamp(), previous));
        }
    }

    /** Advances over timestamps that have the same errors, and of which only the last can have events. */
    private void enqueueRun(List<CompletedTimestamp> run) {
        endFeedsOfRebuiltViews(run.getFirst().errors());
        flushBeforeNewErrors(run.getFirst().errors());
        buffers.enqueueDeltas(run);
        position = run.getLast().timestamp();
        errors = run.getLast().errors();
        checksum = run.getLast().checksum();
    }

    private void flushDueGroups(boolean isLive) {
        for (IntervalGroup group : groupsByInterval.values()) {
            if (group.isDue(position, isLive)) {
                group.lastEventTimestamp = position;
                group.catchUpSpacingMillis = Math.min(MAX_CATCH_UP_SPACING_MILLIS, 2 * group.getSpacingMillis(isLive));
                flushGroup(group, Math.max(1, group.intervalMillis));
            } else if (position - Math.max(group.lastEventTimestamp, group.lastCleanupTimestamp)
                    >= CLEANUP_INTERVAL_MILLIS) {
                group.lastCleanupTimestamp = position;
                buffers.routeAllDeltas();
                group.members.removeIf(member -> removeIfEnded(member, false));
            }
        }
        groupsByInterval.values().removeIf(group -> group.members.isEmpty());
    }

    private void addMember(Member member) {
        selectionVersion = Math.max(selectionVersion, member.subscriber().selectionVersion);
        groupsByInterval
                .computeIfAbsent(member.subscriber().request.minIntervalMillis(), IntervalGroup::new)
                .members
                .add(member);
    }

    /**
     * Ends an interval early, at the last timestamp before one of its views enters an error. A subscriber that resumes
     * during the error is then known to hold the view as of that timestamp.
     */
    private void flushBeforeNewErrors(List<ViewError> nextErrors) {
        for (ViewError error : nextErrors) {
            if (findError(error.viewId()) == null && buffers.getViewIds().contains(error.viewId())) {
                for (IntervalGroup group : groupsByInterval.values()) {
                    if (group.members.stream()
                            .anyMatch(member -> member.subscriber().getViewIds().contains(error.viewId()))) {
                        flushGroup(group, 1);
                    }
                }
            }
        }
    }

    /** No delta leads from the last rows of a failed view to those after its rebuild. */
    private void endFeedsOfRebuiltViews(List<ViewError> nextErrors) {
        for (int viewId : Sets.difference(
                ViewError.listFailures(errors).keySet(),
                ViewError.listFailures(nextErrors).keySet())) {
            for (Subscriber subscriber : getSubscribers()) {
                int viewIndex = Iterables.indexOf(subscriber.views, view -> view.id() == viewId);
                if (viewIndex >= 0 && subscriber.viewCursors[viewIndex] <= position) {
                    subscriber.failRebuiltView(viewIndex);
                }
            }
        }
    }

    /** Delivers an event to each member whose cursor is at least minDistanceMillis below the position, to those with few new rows first. */
    private void flushGroup(IntervalGroup group, long minDistanceMillis) {
        long fingerprint = Fingerprints.computeFingerprint(source.getClusterId(), checksum);
        List<Member> flushed = new ArrayList<>(group.members.size());
        Predicate<Member> flushOrRemove = member -> {
            boolean isDue = position - member.subscriber().cursor >= minDistanceMillis;
            if (removeIfEnded(member, isDue)) {
                return true;
            }
            if (isDue) {
                deliverEvent(member, fingerprint);
                flushed.add(member);
            }
            return false;
        };
        List<Member> deferred = new ArrayList<>();
        group.members.removeIf(member ->
                (group.intervalMillis == 0 && buffers.countQueuedRows(member.buffers()) > MAX_PREFERRED_ROW_COUNT)
                        ? deferred.add(member)
                        : flushOrRemove.test(member));
        deferred.removeIf(flushOrRemove);
        group.members.addAll(deferred);
        flushed.forEach(this::resetDeliveredBuffers);
    }

    private boolean removeIfEnded(Member member, boolean isDue) {
        Subscriber subscriber = member.subscriber();
        if (isDue) {
            buffers.routeDeltas(member.buffers());
        }
        for (DeltaBuffer buffer : member.buffers()) {
            if (isDue && findError(buffer.viewId) == null) {
                buffers.reserveEncoding(buffer, subscriber.format);
            }
            if (buffer.topic.filterError != null) {
                subscriber.fail(buffer.topic.createFilterFailure(buffer.topic.filterError));
            } else if (buffer.overflow != null) {
                subscriber.fail(buffer.overflow);
            }
        }
        if (!subscriber.isClosed() && (!isDue || subscriber.isWritable())) {
            return false;
        }
        Arrays.stream(member.buffers()).forEach(buffers::releaseBuffer);
        if (!subscriber.isClosed()) {
            blockedHandler.accept(subscriber, historyPage);
        }
        return true;
    }

    private void deliverEvent(Member member, long fingerprint) {
        Subscriber subscriber = member.subscriber();
        List<FeedEvent.Part> parts = new ArrayList<>(member.buffers().length);
        List<FeedEvent.ViewError> viewErrors = errors.isEmpty() ? List.of() : new ArrayList<>();
        for (int viewIndex = 0; viewIndex < member.buffers().length; viewIndex++) {
            DeltaBuffer buffer = member.buffers()[viewIndex];
            ViewError error = findError(buffer.viewId);
            if (error != null) {
                viewErrors.add(new FeedEvent.ViewError(viewIndex, error.code(), error.getMessage()));
                continue;
            }
            if (subscriber.wasSuspended[viewIndex]) {
                subscriber.failRebuiltView(viewIndex);
                return;
            }
            for (EncodedRows rows : buffers.encodeRows(buffer, subscriber.format, position)) {
                parts.add(rows.toPart(viewIndex));
            }
            subscriber.viewCursors[viewIndex] = position;
            subscriber.withheldSnapshots.remove(viewIndex);
        }
        subscriber.cursor = position;
        subscriber.deliverEvent(new FeedEvent(
                position, false, true, subscriber.withheldSnapshots.isEmpty(), parts, viewErrors, fingerprint));
    }

    private void resetDeliveredBuffers(Member member) {
        for (int viewIndex = 0; viewIndex < member.buffers().length; viewIndex++) {
            if (member.subscriber().viewCursors[viewIndex] == position) {
                member.buffers()[viewIndex].reset(position);
                member.buffers()[viewIndex] = buffers.mergeBuffer(member.buffers()[viewIndex]);
            }
        }
    }

    private @Nullable ViewError findError(int viewId) {
        for (int index = 0; index < errors.size(); index++) {
            if (errors.get(index).viewId() == viewId) {
                return errors.get(index);
            }
        }
        return null;
    }
}
