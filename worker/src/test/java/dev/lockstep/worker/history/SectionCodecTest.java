package dev.lockstep.worker.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.ByteReader;
import dev.lockstep.dataflow.output.OutputChecksum;
import dev.lockstep.dataflow.output.ViewDelta;
import dev.lockstep.worker.history.SectionCodec.Block;
import dev.lockstep.worker.history.SectionCodec.EncodedSection;
import dev.lockstep.worker.history.SectionCodec.Header;
import dev.lockstep.worker.output.CompletedTimestamp;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SectionCodecTest {
    @Test
    void compressesOnlyTheBlocksThatShrinkAndDecodesEachByItself() {
        byte[] randomBytes = new byte[50_000];
        new Random(1).nextBytes(randomBytes);
        List<ViewDelta> deltas = List.of(
                new ViewDelta(3, 10, 0, new byte[50_000]),
                new ViewDelta(5, 20, 0, randomBytes),
                new ViewDelta(8, 30, 0, new byte[999]));
        EncodedSection plain = SectionCodec.encode(
                List.of(new CompletedTimestamp(20, 10, 1, 1, OutputChecksum.UNKNOWN, 0, deltas, List.of())), _ -> true);

        EncodedSection compressed = SectionCodec.compressBlocks(plain);

        assertThat(compressed.bytes().length).isLessThan(51_000);
        Header header = compressed.decodeHeader();
        assertThat(header.blocks()).map(block -> block.decompressedLength() > 0).containsExactly(true, false, true);
        for (Block block : header.blocks()) {
            SectionCodec.decodeBlock(
                    block, new ByteReader(compressed.bytes(), block.offset(), block.length()), header.timestamps(), 0);
        }
        assertThat(header.timestamps().getFirst().deltas())
                .usingRecursiveComparison()
                .isEqualTo(deltas);
    }
}
