package dev.lockstep.state.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class BlockHeapTest {
    private record Block(long address, byte[] expected) {}

    @Test
    void keepsBlocksOfEverySizeBeyondTheBudgetAndReturnsAllMemory(@TempDir Path directory) {
        Random random = new Random(1);
        try (MemoryBudget budget = MemoryBudget.create(8 << 20, directory);
                Allocator allocator = new Allocator(budget)) {
            BlockHeap heap = new BlockHeap(allocator, MemoryUse.VALUES, Residency.WARM);
            List<Block> blocks = new ArrayList<>();
            for (int round = 0; round < 4; round++) {
                for (int index = 0; index < 3000; index++) {
                    byte[] bytes = new byte[random.nextInt(index % 500 == 0 ? 4 << 20 : 2 << random.nextInt(16))];
                    random.nextBytes(bytes);
                    blocks.add(new Block(heap.storeBytes(bytes, 0, bytes.length), bytes));
                }
                allocator.rebalance();
                assertThat(budget.getSpilledBytes()).isPositive();
                Collections.shuffle(blocks, random);
                while (blocks.size() > (round < 3 ? 1000 : 0)) {
                    Block block = blocks.removeLast();
                    assertThat(heap.readBytes(block.address(), block.expected().length))
                            .isEqualTo(block.expected());
                    heap.free(block.address(), block.expected().length);
                }
            }

            assertThat(budget.getUsedBytes(MemoryUse.VALUES)).isZero();
            assertThat(budget.getResidentBytes() + budget.getSpilledBytes()).isZero();
        }
    }

    @Test
    void reportsAnOverrunAndAUseAfterFreeInCheckedMode() {
        try (Allocator allocator = new Allocator(MemoryBudget.createUnlimited())) {
            long address = allocator.allocate(2 * Long.BYTES);
            Memory.putWord(address, 1, 7);

            assertThatThrownBy(() -> Memory.getWord(address, 2)).hasMessageContaining("is not allocated");
            allocator.free(address);
            assertThatThrownBy(() -> Memory.getWord(address, 1)).hasMessageContaining("is not allocated");
        }
    }
}
