package dev.lockstep.backup.archive;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** The objects that an archive's oldest unexpired base and the backups before it need. Between two consecutive bases, the whole log stays. */
final class RetainedObjects {
    private final Map<Long, Long> backups;
    private final RangeSet<Long> segmentNumbers = TreeRangeSet.create();
    private final Set<String> statePacks = new HashSet<>();

    /** A backup whose base is damaged may need any earlier object. */
    private long lastDamagedNumber = -1;

    RetainedObjects(ObjectSeries<Base> bases, Retention retention, Base oldest) {
        this.backups = retention.backups();
        addBase(oldest, Long.MAX_VALUE);
        backups.forEach((number, lastSegmentNumber) -> {
            if (number < oldest.number()) {
                bases.findIntactObject(number).ifPresentOrElse(base -> addBase(base, lastSegmentNumber), () -> {
                    lastDamagedNumber = Math.max(lastDamagedNumber, number);
                    segmentNumbers.add(Range.atMost(lastSegmentNumber));
                });
            }
        });
    }

    boolean hasBase(long number) {
        return backups.containsKey(number);
    }

    boolean hasSegment(long number) {
        return segmentNumbers.contains(number);
    }

    /** {@code baseNumber} is that of the base for which the pack was written. */
    boolean hasStatePack(String name, long baseNumber) {
        return baseNumber <= lastDamagedNumber || statePacks.contains(name);
    }

    private void addBase(Base base, long lastSegmentNumber) {
        statePacks.addAll(base.listPackNames());
        long firstNumber = Math.min(base.firstSegmentNumber(), backups.getOrDefault(base.number() - 1, Long.MAX_VALUE));
        segmentNumbers.add(Range.closed(firstNumber, lastSegmentNumber));
    }
}
