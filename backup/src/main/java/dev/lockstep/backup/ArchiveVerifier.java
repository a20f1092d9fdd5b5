package dev.lockstep.backup;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import dev.lockstep.backup.archive.Archive;
import dev.lockstep.backup.archive.Base;
import dev.lockstep.backup.archive.LogSegment;
import dev.lockstep.backup.archive.PackIndex;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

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
        archive.findIdentity();
        Base newest = archive.findBase(Long.MAX_VALUE);
        long lastSegmentNumber = archive.getSegments().findLastNumber();
        long number = -1;
        while (number < newest.number()) {
            NavigableSet<Long> numbers = listRequiredBaseNumbers(archive);
            try {
                for (long next : numbers.subSet(number, false, newest.number(), true)) {
                    verifier.verifyBase(archive.getBases().readObject(next), numbers.lower(next), lastSegmentNumber);
                    number = next;
                }
                break;
            } catch (LockstepException failure) {
                // The retention may have deleted a base and its log meanwhile.
                if (listRequiredBaseNumbers(archive).containsAll(numbers)) {
                    throw failure;
                }
            }
        }
        if (number < newest.number()) {
            throw LockstepException.format(
                    ErrorCode.UNAVAILABLE,
                    "the retention of %s deleted base number=%d before it was verified; repeat the command, or raise the retention",
                    archive,
                    newest.number());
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

    private static NavigableSet<Long> listRequiredBaseNumbers(Archive archive) {
        NavigableSet<Long> numbers = new TreeSet<>(archive.listBaseNumbers());
        numbers.addAll(archive.findBase(Long.MAX_VALUE).getRetention().backups().keySet());
        return numbers;
    }

    private void verifyBase(Base base, @Nullable Long previousNumber, long lastSegmentNumber) {
        // The retention leaves a hole among the bases only after a backup.
        if (previousNumber != null && !base.getRetention().backups().containsKey(previousNumber)) {
            LongStream.range(previousNumber + 1, base.number()).forEach(archive.getBases()::readObject);
        }
        long firstSegmentNumber = RestorePoint.findFirstSegmentNumber(archive, base);
        Set<String> packs = new LinkedHashSet<>(Lists.transform(base.statePacks(), PackIndex::name));
        archive.readPacks(Sets.difference(packs, verifiedPacks), _ -> {});
        verifiedPacks = packs;
        if (firstSegmentNumber < base.firstSegmentNumber()) {
            verifyLog(archive, base, firstSegmentNumber, base.firstSegmentNumber());
        }
        if (verifiedSegmentNumber < lastSegmentNumber) {
            LogSegment last = archive.findSegmentBeforeGap(
                    base, Long.MAX_VALUE, Math.min(lastSegmentNumber, archive.findLastSegmentNumber(base)));
            if (last.number() > verifiedSegmentNumber) {
                verifyLog(archive, base, Math.max(base.firstSegmentNumber(), verifiedSegmentNumber), last.number());
                long firstTimestamp = base.segmentNumber() > verifiedSegmentNumber
                        ? base.timestamp()
                        : ranges.removeLast().firstTimestamp();
                verifiedSegmentNumber = last.number();
                ranges.add(new RestorableRange(firstTimestamp, last.endTimestamp()));
            }
        }
    }
}
