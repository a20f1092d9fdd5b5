package dev.lockstep.sql.binder;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.DataType;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.sql.TestCatalog;
import dev.lockstep.sql.statement.Statement;
import org.junit.jupiter.api.Test;

final class CompositeBpcharKeyTest {
    @Test
    void doesNotMultiplyThePaddingsOfKeyColumns() {
        TestCatalog catalog = new TestCatalog(
                "CREATE TABLE rates (base varchar(255), quote varchar(255), rate integer, PRIMARY KEY (base, quote))");

        Statement.Update update = (Statement.Update) catalog.bind(
                        "UPDATE rates SET rate = 1 WHERE base = $1 AND quote = $2",
                        new Literal("EUR", DataType.PADDED_TEXT),
                        new Literal("USD", DataType.PADDED_TEXT))
                .statement();

        int keyCount = requireNonNull(update.selection()).keys().size();
        assertThat(keyCount).as("the number of keys to look up").isEqualTo(1);
    }
}
