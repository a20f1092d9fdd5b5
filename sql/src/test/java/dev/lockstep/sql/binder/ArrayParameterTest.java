package dev.lockstep.sql.binder;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.DataType;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.sql.parser.ParsedStatement;
import dev.lockstep.sql.parser.SqlParser;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ArrayParameterTest {
    @Test
    void givesAParameterTheElementTypeOfAnotherThatItIsComparedWith() {
        ParsedStatement parsed =
                SqlParser.parse("SELECT $1 = ANY ($2::integer[])").getFirst();

        assertThat(Binder.describe(Catalog.EMPTY, parsed, List.of()).parameterTypes())
                .containsExactly(DataType.INTEGER, DataType.arrayOf(DataType.INTEGER));
    }
}
