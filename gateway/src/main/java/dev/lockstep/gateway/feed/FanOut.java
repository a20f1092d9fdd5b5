package dev.lockstep.gateway.feed;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import dev.lockstep.core.MemoryAccount;
import dev.lockstep.dataflow.output.ViewError;
import dev.lockstep.query.feed.FeedEvent;
import dev.lockstep.worker.output.CompletedTimestamp;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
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

    private final BufferSet buffers;
    /** Shorter intervals come first, since they are the more latency-sensitive. */
    private final SortedMap<Long, IntervalGroup> groupsByInterval = new TreeMap<>();

    private final Consumer<Subscriber> blockedHandler;
    private List<ViewError> errors = List.of();
    private long position;
    private long selectionVersion;

    /** Passes a subscriber whose sink is full to blockedHandler, and forgets it. */
    FanOut(long position, MemoryAccount account, Consumer<Subscriber> blockedHandler) {
        this.buffers = new BufferSet(account);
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
        int start = 0;
        for (int index = 0; index < timestamps.size(); index++) {
            CompletedTimestamp completed = timestamps.get(index);
            checkSuccessor(
                    completed, index == 0 ? position : timestamps.get(index - 1).timestamp());
            if (index + 1 == timestamps.size()
                    || !timestamps.get(index + 1).errors().equals(completed.errors())
                    || groupsByInterval.values().stream()
                            .anyMatch(group -> group.isDue(completed.timestamp(), isLive))) {
                applyRun(timestamps.subList(start, index + 1), isLive);
                start = index + 1;
            }
        }
    }

    private static void checkSuccessor(CompletedTimestamp completed, long previous) {
        if (completed.previousTimestamp() > previous || completed.timestamp() <= previous) {
            throw new IllegalStateException("timestamp=%d with previousTimestamp=%d does not follow %d"
                    .formatted(completed.timestamp(), completed.previousTimestamp(), previous));
        }
    }

    /** Applies timestamps that have the same errors, and of which only the last can have events. */
    private void applyRun(List<CompletedTimestamp> run, boolean isLive) {
        endFeedsOfRebuiltViews(run.getFirst().errors());
        flushBeforeNewErrors(run.getFirst().errors());
        buffers.appendDeltas(run);
        position = run.getLast().timestamp();
        errors = run.getLast().errors();
        for (IntervalGroup group : groupsByInterval.values()) {
            if (group.isDue(position, isLive)) {
                group.lastEventTimestamp = position;
                group.catchUpSpacingMillis = Math.min(MAX_CATCH_UP_SPACING_MILLIS, 2 * group.getSpacingMillis(isLive));
                flushGroup(group, Math.max(1, group.intervalMillis));
            } else if (position - Math.max(group.lastEventTimestamp, group.lastCleanupTimestamp)
                    >= CLEANUP_INTERVAL_MILLIS) {
                group.lastCleanupTimestamp = position;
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

    /** Delivers an event to each member whose cursor is at least minDistanceMillis below the position. */
    private void flushGroup(IntervalGroup group, long minDistanceMillis) {
        List<Member> flushed = new ArrayList<>(group.members.size());
        group.members.removeIf(member -> {
            boolean isDue = position - member.subscriber().cursor >= minDistanceMillis;
            if (removeIfEnded(member, isDue)) {
                return true;
            }
            if (isDue) {
                deliverEvent(member);
                flushed.add(member);
            }
            return false;
        });
        flushed.forEach(this::resetDeliveredBuffers);
    }

    private boolean removeIfEnded(Member member, boolean isDue) {
        Subscriber subscriber = member.subscriber();
        for (DeltaBuffer buffer : member.buffers()) {
            if (isDue && findError(buffer.topic.view.id()) == null) {
                buffers.reserveEncoding(buffer);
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
            blockedHandler.accept(subscriber);
        }
        return true;
    }

    private void deliverEvent(Member member) {
        Subscriber subscriber = member.subscriber();
        List<FeedEvent.Part> parts = new ArrayList<>();
        List<FeedEvent.ViewError> viewErrors = errors.isEmpty() ? List.of() : new ArrayList<>();
        for (int viewIndex = 0; viewIndex < member.buffers().length; viewIndex++) {
            DeltaBuffer buffer = member.buffers()[viewIndex];
            ViewError error = findError(buffer.topic.view.id());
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
        subscriber.deliverEvent(
                new FeedEvent(position, false, true, subscriber.withheldSnapshots.isEmpty(), parts, viewErrors));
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
