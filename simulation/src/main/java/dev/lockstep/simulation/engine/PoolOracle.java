package dev.lockstep.simulation.engine;

import static java.util.Objects.requireNonNull;

import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogCodec;
import dev.lockstep.plan.catalog.ViewPlacement;
import dev.lockstep.sequencer.PoolStep;
import dev.lockstep.sequencer.TimestampRecord;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;

/** What the log says about pools: which of them computes each timestamp, and which serves each view. */
final class PoolOracle {
    private final NavigableMap<Long, List<String>> poolsByTimestamp = new TreeMap<>();
    private final NavigableMap<Long, Catalog> catalogs = new TreeMap<>(Map.of(0L, Catalog.EMPTY));
    private long builtTimestamp;

    void applyRecord(TimestampRecord record) {
        poolsByTimestamp.put(
                record.timestamp(),
                record.poolSteps().stream().map(PoolStep::pool).toList());
        if (record.catalog() != null) {
            catalogs.put(
                    record.timestamp(),
                    CatalogCodec.applyDifference(
                            catalogs.lastEntry().getValue(), record.catalog().bytes()));
        }
    }

    /** Adds what {@code other} knows through {@code timestamp}. */
    void copyPrefix(PoolOracle other, long timestamp) {
        poolsByTimestamp.putAll(other.poolsByTimestamp.headMap(timestamp, true));
        catalogs.putAll(other.catalogs.headMap(timestamp, true));
        builtTimestamp = other.builtTimestamp;
    }

    /** Sets a timestamp from which no pool is being built or rebuilt. */
    void setBuiltTimestamp(long timestamp) {
        builtTimestamp = timestamp;
    }

    boolean isBuilt(long timestamp) {
        return timestamp >= builtTimestamp;
    }

    /** Returns the first timestamp after {@code previousTimestamp} that the pools of all {@code viewIds} compute. */
    OptionalLong findNextTimestamp(long previousTimestamp, List<Integer> viewIds) {
        return poolsByTimestamp.tailMap(previousTimestamp, false).keySet().stream()
                .filter(timestamp -> isComputed(timestamp, viewIds))
                .mapToLong(Long::longValue)
                .findFirst();
    }

    /** Returns whether the pool that {@code catalog} names for a view has had it since {@code timestamp}, and has computed that. */
    boolean isStored(Catalog catalog, int viewId, long timestamp) {
        ViewPlacement placement = catalog.getPlacement(viewId);
        return placement.equals(ViewPlacement.DEFAULT)
                || (isBuilt(timestamp)
                        && isComputed(timestamp, List.of(viewId))
                        && placement
                                .moves()
                                .equals(getCatalog(timestamp)
                                        .getPlacement(viewId)
                                        .moves()));
    }

    /** Returns the timestamps after {@code fromTimestamp}, through {@code toTimestamp}, at which one of {@code viewIds} changes its pool. */
    List<Long> listMoveTimestamps(List<Integer> viewIds, long fromTimestamp, long toTimestamp) {
        return catalogs.subMap(fromTimestamp, false, toTimestamp, true).keySet().stream()
                .filter(timestamp -> viewIds.stream()
                        .anyMatch(viewId -> !getCatalog(timestamp)
                                .getPlacement(viewId)
                                .pool()
                                .equals(getCatalog(timestamp - 1)
                                        .getPlacement(viewId)
                                        .pool())))
                .toList();
    }

    private boolean isComputed(long timestamp, List<Integer> viewIds) {
        return requireNonNull(poolsByTimestamp.get(timestamp))
                .containsAll(getCatalog(timestamp).listPools(viewIds));
    }

    Catalog getCatalog(long timestamp) {
        return requireNonNull(catalogs.floorEntry(timestamp)).getValue();
    }
}
