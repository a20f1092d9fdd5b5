package dev.lockstep.state.checkpoint;

import dev.lockstep.state.TableSummary;
import dev.lockstep.state.checkpoint.CheckpointManifest.Part;
import dev.lockstep.state.checkpoint.CheckpointManifest.Table;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decides which tables a checkpoint writes in full. A chain is the parts of one full checkpoint and of the increments
 * since. Each large table has its own, so one that rarely changes is rarely rewritten; the small tables share one.
 */
final class ChainPolicy {

    /** A table keeps its own chain until it is this many times smaller, so that it does not change sides often. */
    private static final int SHRINK_FACTOR = 4;

    private static final int MAX_SHORT_CHAIN_LENGTH = 256;
    private static final int EXTRA_LENGTH_PER_FULL_PART = 8;

    private static final long MIN_REWRITTEN_GARBAGE_BYTES = 1 << 20;

    private final Map<String, Table> baseTables = new HashMap<>();
    private final long rewriteLimitBytes;
    private final long minLargeWordCount;
    private final List<Part> sharedParts;
    private long rewrittenBytes;

    /**
     * @param base null if nothing can be extended
     * @param rewriteLimitBytes an exclusive bound on the live bytes of the chains that are written again although they could be extended
     * @param minLargeBytes see {@link PartSource#getMinOwnChainBytes}
     */
    ChainPolicy(
            @Nullable CheckpointManifest base, List<TableSummary> tables, long rewriteLimitBytes, long minLargeBytes) {
        this.minLargeWordCount = Math.ceilDiv(minLargeBytes, Long.BYTES);
        this.rewriteLimitBytes = rewriteLimitBytes;
        if (base != null) {
            base.tables().forEach(table -> baseTables.put(table.name(), table));
        }
        long liveBytes = 0;
        for (TableSummary table : tables) {
            Table baseTable =
                    baseTables.computeIfPresent(table.name(), (_, entry) -> entry.discountRemovedValues(table));
            if (baseTable != null && baseTable.parts().isEmpty() && baseTable.runs() == null && !hasOwnChain(table)) {
                liveBytes += baseTable.estimateLiveBytes(table.rowCount());
            }
        }
        sharedParts = base != null && (canExtend(base.rowParts(), liveBytes) || !reserveRewrite(liveBytes))
                ? base.rowParts()
                : List.of();
    }

    /** Returns the estimated size of the rewrites that this policy has chosen. */
    long getRewrittenBytes() {
        return rewrittenBytes;
    }

    /** Returns the parts of the small tables that the new checkpoint keeps. */
    List<Part> getSharedParts() {
        return sharedParts;
    }

    @Nullable
    Table findBaseTable(String name) {
        return baseTables.get(name);
    }

    boolean hasOwnChain(TableSummary table) {
        Table base = baseTables.get(table.name());
        long wordCount = (long) table.rowCount() * table.layout().getWidth();
        return wordCount * (base == null || base.parts().isEmpty() ? 1 : SHRINK_FACTOR) >= minLargeWordCount;
    }

    /** Call it once for each table. */
    boolean needsFullCapture(TableSummary table) {
        Table base = baseTables.get(table.name());
        if (base == null
                || base.runs() != null
                || base.layout().getWidth() != table.layout().getWidth()
                || hasOwnChain(table) == base.parts().isEmpty()) {
            return true;
        }
        if (base.parts().isEmpty()) {
            return sharedParts.isEmpty();
        }
        long liveBytes = base.estimateLiveBytes(table.rowCount());
        return !canExtend(base.parts(), liveBytes) && reserveRewrite(liveBytes);
    }

    private boolean reserveRewrite(long liveBytes) {
        boolean isWithinLimit = liveBytes < rewriteLimitBytes - rewrittenBytes;
        rewrittenBytes += isWithinLimit ? liveBytes : 0;
        return isWithinLimit;
    }

    /** Bounds a restore to about twice the bytes of a full checkpoint, and the chain to about twice {@code liveBytes}. */
    private static boolean canExtend(List<Part> parts, long liveBytes) {
        if (Part.sumBytes(parts) - liveBytes > Math.max(liveBytes, MIN_REWRITTEN_GARBAGE_BYTES)) {
            return false;
        }
        long balanceBytes = 0;
        for (Part part : parts) {
            balanceBytes += part.timestamp() == parts.getFirst().timestamp() ? part.sizeBytes() : -part.sizeBytes();
        }
        return balanceBytes > 0 && !isTooLong(parts);
    }

    /** The limit grows with the table, so that large tables reach theirs rarely and not together. */
    private static boolean isTooLong(List<Part> parts) {
        long fullPartCount = parts.stream()
                .filter(part -> part.timestamp() == parts.getFirst().timestamp())
                .count();
        return parts.stream().mapToLong(Part::timestamp).distinct().count()
                >= MAX_SHORT_CHAIN_LENGTH + EXTRA_LENGTH_PER_FULL_PART * (fullPartCount - 1);
    }
}
