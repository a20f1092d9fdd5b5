package dev.lockstep.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.log.BlobId;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class BlobRangesTest {
    @Test
    void agreesWithASetOfIds() {
        List<BlobId> universe = new ArrayList<>();
        for (long offset = -4; offset < 4; offset++) {
            for (long firstId : new long[] {0, Long.MAX_VALUE}) {
                universe.add(new BlobId(7, firstId + offset));
                universe.add(new BlobId(8, firstId + offset));
                universe.add(BlobId.forWriter(1, 100 + offset, firstId + offset));
                universe.add(BlobId.forWriter(BlobId.MAX_WRITER_NUMBER, 100, firstId + offset));
            }
        }
        Random random = new Random(1);
        for (int round = 0; round < 200; round++) {
            List<BlobId> left =
                    universe.stream().filter(_ -> random.nextBoolean()).toList();
            List<BlobId> right =
                    universe.stream().filter(_ -> random.nextInt(20) == 0).toList();
            BlobRanges union = BlobRanges.of(left).withBlobs(BlobRanges.of(right));
            BlobRanges difference = BlobRanges.of(left).withoutBlobs(BlobRanges.of(right));
            BlobRanges ofWriter = BlobRanges.of(left).getIntersection(BlobRanges.forWriter(1));

            assertThat(BlobRanges.of(left).containsAll(BlobRanges.of(right))).isEqualTo(left.containsAll(right));
            for (BlobId blob : universe) {
                assertThat(union.contains(blob)).isEqualTo(left.contains(blob) || right.contains(blob));
                assertThat(difference.contains(blob)).isEqualTo(left.contains(blob) && !right.contains(blob));
                assertThat(ofWriter.contains(blob)).isEqualTo(left.contains(blob) && blob.getWriterNumber() == 1);
            }
        }
    }

    @Test
    void storesAStreamAsOneRange() {
        List<BlobId> blobs = LongStream.range(0, 10_000)
                .mapToObj(index -> BlobId.forWriter(3, index / 7, index))
                .toList();

        assertThat(BlobRanges.of(blobs).ranges()).hasSize(1);
    }
}
