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

    private static boolean needsRead(long address) {
        return PageTable.findExtent(address).needsRead(SpillExtent.getPageIndex(address));
    }

    @Test
    void loadsThePagesThatWereJustWrittenBack(@TempDir Path directory) {
        try (MemoryBudget budget = MemoryBudget.create(0, directory);
                Allocator allocator = new Allocator(budget);
                DirectReader reader = allocator.getSpillFile().tryCreateReader()) {
            assumeThat(reader).isNotNull();
            Region region = allocator.createRegionSet(Residency.WARM).reserveRegion(4 * Allocator.HUGE_PAGE_BYTES);
            region.commit(region.getCapacityBytes());
            Random random = new Random(1);
            for (int round = 0; round < 5; round++) {
                long[] homes = random.longs(256, 0, region.getCapacityBytes() / ROW_BYTES)
                        .map(row -> region.getAddress() + row * ROW_BYTES)
                        .toArray();
                homes[0] = region.getAddress() + Allocator.HUGE_PAGE_BYTES - Long.BYTES;
                homes[1] = region.getAddress() + Libc.PAGE_BYTES - Long.BYTES;
                byte[] expected = new byte[(int) region.getCapacityBytes()];
                random.nextBytes(expected);
                Memory.putBytes(region.getAddress(), expected);
                long[] missing =
                        Arrays.stream(homes).filter(DirectReaderTest::needsRead).toArray();

                reader.readRanges(homes, homes.length, ROW_BYTES);

                assertThat(missing).hasSizeGreaterThan(100);
                assertThat(Arrays.stream(missing).filter(DirectReaderTest::needsRead))
                        .isEmpty();
                for (long home : homes) {
                    int offset = (int) (home - region.getAddress());
                    assertThat(Memory.getBytes(home, ROW_BYTES))
                            .isEqualTo(Arrays.copyOfRange(expected, offset, offset + ROW_BYTES));
                }
            }
        }
    }
}
