package dev.lockstep.backup;

import com.google.common.collect.Sets;
import dev.lockstep.backup.archive.Archive;
import dev.lockstep.backup.archive.Base;
import dev.lockstep.backup.archive.LogSegment;
import dev.lockstep.core.LockstepException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Reads and checks every object that a restore to any timestamp of an archive needs, without a cluster. */
public final class ArchiveVerifier {
    /** Every timestamp in this inclusive range can be restored. */
    public record RestorableRange(long firstTimestamp, long lastTimestamp) {}

    private final Archive archive;
    private final List<RestorableRange> ranges = new ArrayList<>();
    private Set<String> verifiedPacks = Set.of();
    private long verifiedSegmentNumber = -1;

    private ArchiveVerifier(Archive archive) {
        this.archive = archive;
    }

    /** Returns the restorable ranges in ascending order, or throws an error that names a damaged object. */
    public static List<RestorableRange> verifyArchive(Archive archive) {
        ArchiveVerifier verifier = new ArchiveVerifier(archive);
        List<Long> baseNumbers = archive.listBaseNumbers();
        long lastSegmentNumber = archive.getSegments().findLastNumber();
        for (long number = baseNumbers.getFirst(); number <= baseNumbers.getLast(); number++) {
            try {
                verifier.verifyBase(archive.getBases().readObject(number), lastSegmentNumber);
            } catch (LockstepException failure) {
                // The retention may have deleted the base meanwhile.
                if (archive.listBaseNumbers().getFirst() <= number) {
                    throw failure;
                }
                verifier.ranges.clear();
            }
        }
        RestorePoint.read(archive, null);
        return verifier.ranges;
    }

    /** Reads the segments in an inclusive range and their input, or throws an error that names a damaged object. */
    static void verifyLog(Archive archive, Base base, long firstNumber, long lastNumber) {
        List<String> inputPacks = new ArrayList<>();
        archive.readSegments(base, firstNumber, lastNumber, segment -> inputPacks.addAll(segment.inputPacks()));
        archive.readPacks(inputPacks, _ -> {});
    }

    private void verifyBase(Base base, long lastSegmentNumber) {
        archive.checkLink(base, archive.getSegments().readObject(base.segmentNumber()));
        Set<String> packs = new LinkedHashSet<>(base.listPackNames());
        archive.readPacks(Sets.difference(packs, verifiedPacks), _ -> {});
        verifiedPacks = packs;
        if (ranges.isEmpty() || base.segmentNumber() > verifiedSegmentNumber) {
            LogSegment last = archive.findSegmentBeforeGap(base, Long.MAX_VALUE, lastSegmentNumber);
            verifyLog(archive, base, Math.max(base.firstSegmentNumber(), verifiedSegmentNumber), last.number());
            verifiedSegmentNumber = last.number();
            ranges.add(new RestorableRange(base.timestamp(), last.endTimestamp()));
        }
    }
}
