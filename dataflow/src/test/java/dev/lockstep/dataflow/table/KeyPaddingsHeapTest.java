package dev.lockstep.dataflow.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.MAP;

import dev.lockstep.core.Column;
import dev.lockstep.core.DataType;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.core.TextWords;
import dev.lockstep.core.ValuePool;
import dev.lockstep.testing.KnownBug;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class KeyPaddingsHeapTest {
    private static final int MAX_LENGTH = 30;

    @Test
    @KnownBug(id = "H56", failure = "the entries on the heap")
    void boundsItsEntries() {
        List<Column> columns = Stream.of("street", "city", "name")
                .map(name -> new Column(name, DataType.varchar(MAX_LENGTH), false))
                .toList();
        ValuePool pool = new ValuePool();
        KeyPaddings paddings = new KeyPaddings(new TableDefinition(1, "addresses", columns, List.of(0, 1, 2)), pool);
        for (int row = 0; row < MAX_LENGTH * MAX_LENGTH * MAX_LENGTH; row++) {
            int[] lengths = {row % MAX_LENGTH, row / MAX_LENGTH % MAX_LENGTH, row / MAX_LENGTH / MAX_LENGTH};
            paddings.addKey(index -> TextWords.fromString("x".repeat(lengths[index]) + " ", pool));
        }

        int entryCount = assertThat(paddings)
                .extracting("paddingsByTrimmedLengths", MAP)
                .actual()
                .size();
        assertThat(entryCount).as("the entries on the heap").isLessThan(10_000);
    }
}
