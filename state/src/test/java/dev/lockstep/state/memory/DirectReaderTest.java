package dev.lockstep.state.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DirectReaderTest {
    private static final int ROW_BYTES = 56;

    @Test
    void readsWhatWasJustStoredThroughTheMapping(@TempDir Path directory) {
        try (MemoryBudget budget = MemoryBudget.create(0, directory);
                Allocator allocator = new Allocator(budget);
                DirectReader reader = budget.tryCreateReader()) {
            assumeThat(reader).isNotNull();
            Region region = allocator.createRegionSet(Residency.WARM).reserveRegion(2 * Allocator.HUGE_PAGE_BYTES);
            region.commit(region.getCapacityBytes());
            Random random = new Random(1);
            for (int round = 0; round < 5; round++) {
                long[] homes = random.longs(256, 0, region.getCapacityBytes() / ROW_BYTES)
                        .map(row -> region.getAddress() + row * ROW_BYTES)
                        .toArray();
                homes[0] = region.getAddress() + Allocator.HUGE_PAGE_BYTES - Long.BYTES;
                homes[1] = region.getAddress() + Libc.PAGE_BYTES - Long.BYTES;
                for (long home : homes) {
                    Memory.putWords(home, random.longs(ROW_BYTES / Long.BYTES).toArray(), 0, ROW_BYTES / Long.BYTES);
                }
                long[] fileOffsets = Arrays.stream(homes)
                        .map(home -> region.findFileOffset(home, ROW_BYTES))
                        .toArray();
                long[] copies = homes.clone();

                reader.readRanges(fileOffsets, copies, homes.length, ROW_BYTES);

                assertThat(fileOffsets[0]).isNegative();
                for (int index = 0; index < homes.length; index++) {
                    assertThat(copies[index] == homes[index]).isEqualTo(fileOffsets[index] < 0);
                    assertThat(Memory.getBytes(copies[index], ROW_BYTES))
                            .isEqualTo(Memory.getBytes(homes[index], ROW_BYTES));
                }
            }
        }
    }
}
