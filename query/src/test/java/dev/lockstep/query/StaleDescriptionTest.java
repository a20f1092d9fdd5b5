package dev.lockstep.query;

import static dev.lockstep.query.Scripts.runScript;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.lockstep.core.Column;
import dev.lockstep.core.DataType;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.sql.parser.SqlParser;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

final class StaleDescriptionTest {
    @Test
    void describesAQueryByTheDefinitionsThatAnotherGatewayHasCommitted() {
        try (EmbeddedBackend backend = new EmbeddedBackend(1)) {
            runScript(backend.openSession(), "CREATE TABLE t (at timestamp); CREATE VIEW v AS SELECT at::date FROM t");
            AtomicReference<Catalog> cached = new AtomicReference<>(backend.getCachedCatalog());
            Backend lagging = Reflection.newProxy(Backend.class, (_, method, arguments) -> {
                if (method.getName().equals("fetchCatalog")) {
                    cached.set(backend.getCachedCatalog());
                }
                return method.getName().equals("getCachedCatalog") ? cached.get() : method.invoke(backend, arguments);
            });
            SqlSession session = new SqlSession(lagging, EmbeddedBackend.USER_NAME);
            runScript(backend.openSession(), "DROP VIEW v; CREATE VIEW v AS SELECT at FROM t");

            PreparedStatement prepared = session.prepare(
                    SqlParser.parse("SELECT at FROM v WHERE at > $1").getFirst(), List.of());

            assertThat(prepared.parameterTypes()).containsExactly(DataType.TIMESTAMP);
            assertThat(prepared.columns()).extracting(Column::type).containsExactly(DataType.TIMESTAMP);
        }
    }
}
