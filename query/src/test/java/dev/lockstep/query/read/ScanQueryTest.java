package dev.lockstep.query.read;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.query.EmbeddedBackend;
import dev.lockstep.sql.binder.Binder;
import dev.lockstep.sql.parser.SqlParser;
import dev.lockstep.sql.statement.Statement;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which copies stream their rows, instead of storing the whole result in the gateway. */
final class ScanQueryTest {
    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            SELECT id, repeat('x', id) FROM source;                           true
            SELECT id + 1, repeat('x', id), id FROM source WHERE id > 0;      true
            SELECT 1, note || note FROM (SELECT repeat('x', id) AS note FROM source LIMIT 5) notes; false
            """)
    void mergesProjectionsUnlessThatRepeatsAComputation(String query, boolean expectsStreaming) {
        try (EmbeddedBackend backend = new EmbeddedBackend(1)) {
            backend.openSession()
                    .executeScript(
                            "CREATE TABLE source (id int); CREATE TABLE target (id bigint, note text, tier int)",
                            _ -> {});
            Statement.InsertSelect insert = (Statement.InsertSelect) Binder.bind(
                            backend.getCachedCatalog(),
                            SqlParser.parse("INSERT INTO target " + query).getFirst(),
                            List.of())
                    .statement();

            assertThat(ScanQuery.match(insert.query().plan()) != null).isEqualTo(expectsStreaming);
        }
    }
}
