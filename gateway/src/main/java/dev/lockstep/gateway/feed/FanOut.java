package dev.lockstep.gateway.feed;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.dataflow.output.ViewError;
import dev.lockstep.query.feed.FeedEvent;
import dev.lockstep.worker.output.CompletedTimestamp;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Subscribers that consume one sequence of timestamps together: the live one, or a stretch of history. It is owned by
 * one thread at a time.
 *
 * <p>Invariant: the buffer of a subscriber's view i holds the sum of that view's filtered deltas in {@code
 * (viewCursors[i], position]}, once its queued deltas are routed. Subscribers with the same interval get their events at the same timestamps, so that
 * they share buffers.
 *
 * <p>Subscribers with the same view id share one definition of that view. A change of its columns ends its feeds before another is admitted, so
 * ended subscribers never join, and they leave before others do.
 */
final class FanOut {
    private static final Logger LOGGER = LoggerFactory.getLogger(FanOut.class);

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
    FanOut(long position, FeedContext context, Consumer<Subscriber> blockedHandler) {
        this.buffers = new BufferSet(context.bufferAccount());
        if (context.source().hasMergedTimestamps()) {
            buffers.expectUnconsolidatedDeltas();
        }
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
        if (subscriber.isClosed()) {
            return;
        }
        DeltaBuffer[] viewBuffers = new DeltaBuffer[subscriber.views.size()];
        Arrays.setAll(viewBuffers, viewIndex -> buffers.acquireBuffer(subscriber, viewIndex));
        addMember(new Member(subscriber, viewBuffers));
    }

    /** Takes over the subscribers of other, whose position is not below this one's. */
    void adoptSubscribers(FanOut other) {
        removeEndedSubscribers();
        other.removeEndedSubscribers();
        for (IntervalGroup group : other.groupsByInterval.values()) {
            replaceBuffers(group.members, buffer -> buffers.importBuffer(buffer, other.buffers));
            group.members.forEach(this::addMember);
        }
        other.releaseMemory();
    }

    void removeEndedSubscribers() {
        groupsByInterval.values().forEach(group -> group.members.removeIf(member -> removeIfEnded(member, false)));
        groupsByInterval.values().removeIf(group -> group.members.isEmpty());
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

    /** Returns, by view id, the least timestamp after which a subscriber needs the view's deltas. */
    Map<Integer, Long> findOldestCursors() {
        Map<Integer, Long> cursors = new HashMap<>();
        for (Subscriber subscriber : getSubscribers()) {
            for (int viewIndex = 0; viewIndex < subscriber.views.size(); viewIndex++) {
                cursors.merge(subscriber.views.get(viewIndex).id(), subscriber.viewCursors[viewIndex], Math::min);
            }
        }
        return cursors;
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
        endFeedsOfRetroactiveFailures(run.getLast());
        endFeedsOfMovedViews(run.getFirst());
        buffers.enqueueDeltas(run);
        position = run.getLast().timestamp();
        errors = run.getLast().errors();
        for (IntervalGroup group : groupsByInterval.values()) {
            if (group.isDue(position, isLive)) {
                group.lastEventTimestamp = position;
                group.catchUpSpacingMillis = Math.min(MAX_CATCH_UP_SPACING_MILLIS, 2 * group.getSpacingMillis(isLive));
                flushGroup(group, member -> position - member.subscriber().cursor >= Math.max(1, group.intervalMillis));
            } else if (position - Math.max(group.lastEventTimestamp, group.lastCleanupTimestamp)
                    >= CLEANUP_INTERVAL_MILLIS) {
                group.lastCleanupTimestamp = position;
                group.members.removeIf(member -> removeIfEnded(member, false));
            }
        }
        buffers.routeAllDeltas();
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
        if (nextErrors.equals(errors)) {
            return;
        }
        Set<Integer> viewIds = nextErrors.stream()
                .map(ViewError::viewId)
                .filter(viewId ->
                        findError(viewId) == null && buffers.getViewIds().contains((int) viewId))
                .collect(Collectors.toSet());
        if (viewIds.isEmpty()) {
            return;
        }
        Predicate<Member> isAffected = member -> member.subscriber().cursor < position
                && member.subscriber().views.stream().anyMatch(view -> viewIds.contains(view.id()));
        for (IntervalGroup group : groupsByInterval.values()) {
            separateBuffers(group.members.stream().filter(isAffected).toList());
            flushGroup(group, isAffected);
        }
    }

    /** Gives members buffers that they share only with each other, so that they can have an event that the others do not. */
    private void separateBuffers(List<Member> members) {
        Multiset<DeltaBuffer> used = HashMultiset.create();
        members.forEach(member -> Collections.addAll(used, member.buffers()));
        replaceBuffers(members, buffer -> buffers.splitBuffer(buffer, used.count(buffer)));
    }

    /** Calls replacer once for each distinct buffer of members. */
    private static void replaceBuffers(List<Member> members, UnaryOperator<DeltaBuffer> replacer) {
        Map<DeltaBuffer, DeltaBuffer> replacements = new HashMap<>();
        for (Member member : members) {
            Arrays.setAll(member.buffers(), index -> replacements.computeIfAbsent(member.buffers()[index], replacer));
        }
    }

    /** A timestamp that may have been published with a view's rows is never delivered with the view's failure. */
    private void endFeedsOfRetroactiveFailures(CompletedTimestamp completed) {
        ViewError.listFailures(completed.errors()).forEach((viewId, cause) -> {
            if (cause.isRetroactive() && buffers.getViewIds().contains((int) viewId)) {
                for (Subscriber subscriber : getSubscribers()) {
                    int viewIndex = subscriber.findViewIndex(viewId);
                    if (viewIndex >= 0 && subscriber.cursor < completed.timestamp()) {
                        subscriber.requireSnapshot(
                                viewIndex,
                                "is suspended from timestamp=%d, which may have been published with its rows: %s"
                                        .formatted(cause.timestamp(), cause.message()));
                    }
                }
            }
        });
    }

    /**
     * Ends the feeds that have read a view from the pool that it leaves at {@code completed}. They have just had the previous timestamp,
     * from which they can continue with the new pool, unless an error withholds changes.
     */
    private void endFeedsOfMovedViews(CompletedTimestamp completed) {
        for (ViewError marker : Iterables.filter(completed.errors(), error -> error.code() == ErrorCode.VIEW_MOVED)) {
            for (Subscriber subscriber : getSubscribers()) {
                int viewIndex = subscriber.findViewIndex(marker.viewId());
                if (viewIndex >= 0 && subscriber.getStartTimestamp() < completed.previousTimestamp()) {
                    subscriber.requireSnapshot(viewIndex, "has changed its pool while a view of the feed was in error");
                } else if (viewIndex >= 0
                        && (subscriber.initialCursor < completed.previousTimestamp()
                                || subscriber.admissionTimestamp < completed.timestamp())) {
                    subscriber.fail(new LockstepException(ErrorCode.VIEW_MOVED, "a view has changed its pool"));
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
                int viewIndex = subscriber.findViewIndex(viewId);
                if (viewIndex >= 0 && subscriber.viewCursors[viewIndex] <= position) {
                    subscriber.failRebuiltView(viewIndex);
                }
            }
        }
    }

    /**
     * Delivers an event to the members that pass dueFilter, which share no buffer with the others. Members with small deltas come first, so that
     * they do not wait while the deltas of other views are decoded and encoded.
     */
    private void flushGroup(IntervalGroup group, Predicate<Member> dueFilter) {
        List<Member> flushed = new ArrayList<>(group.members.size());
        Predicate<Member> flusher = member -> flushMember(member, dueFilter.test(member), flushed);
        List<Member> deferred = new ArrayList<>();
        group.members.removeIf(
                member -> buffers.tryRouteSmallDeltas(member.buffers()) ? flusher.test(member) : deferred.add(member));
        buffers.routeAllDeltas();
        deferred.removeIf(flusher);
        group.members.addAll(deferred);
        flushed.forEach(this::resetDeliveredBuffers);
    }

    /** Delivers an event to a member that is due, and adds it to {@code flushed}. Returns true instead if the member leaves its group. */
    private boolean flushMember(Member member, boolean isDue, List<Member> flushed) {
        if (removeIfEnded(member, isDue)) {
            return true;
        }
        if (isDue) {
            try {
                deliverEvent(member);
            } catch (RuntimeException failure) {
                LOGGER.error("The event at timestamp={} could not be delivered", position, failure);
                member.subscriber().fail(failure);
            }
            flushed.add(member);
        }
        return false;
    }

    private boolean removeIfEnded(Member member, boolean isDue) {
        Subscriber subscriber = member.subscriber();
        for (DeltaBuffer buffer : member.buffers()) {
            if (isDue && findError(buffer.topic.view.id()) == null) {
                buffers.prepareEncoding(buffer);
            }
            if (buffer.overflow != null) {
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
            if (subscriber.hasLostWithheldChanges[viewIndex]) {
                subscriber.requireSnapshot(viewIndex, "was in error for longer than its withheld changes are kept");
                return;
            }
            for (EncodedRows rows : buffers.encodeRows(buffer, subscriber.format, position)) {
                parts.add(rows.toPart(viewIndex));
            }
            subscriber.viewCursors[viewIndex] = position;
            subscriber.releaseWithheldSnapshot(viewIndex);
        }
        subscriber.cursor = position;
        subscriber.completeTimestamp(false, parts, viewErrors);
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
            if (errors.get(index).viewId() == viewId && !errors.get(index).isMarker()) {
                return errors.get(index);
            }
        }
        return null;
    }
}
