package dev.lockstep.log.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.log.BlobId;
import dev.lockstep.log.BlobKind;
import dev.lockstep.log.GarbageFence;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class SegmentTest {
    @ParameterizedTest
    @CsvSource({"3, 100, false", "3, 101, true", "1000000003, 101, false"})
    void rewritesALiveCheckpointFileOnlyIfItMayHoldPasswords(long number, long fenceMillis, boolean isExpected) {
        Segment segment = new Segment(BlobKind.CHECKPOINT, number, BlobFormat.getRecordBytes(1000));
        segment.addBlob(new BlobFormat.Location(new BlobId(100, 1), 0, 1000));
        segment.markSealed();

        assertThat(segment.isWorthCompacting(new GarbageFence(fenceMillis, _ -> true)))
                .isEqualTo(isExpected);
    }
}
