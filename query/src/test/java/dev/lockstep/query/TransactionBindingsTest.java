package dev.lockstep.query;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogTable;
import dev.lockstep.plan.catalog.TableEvolution;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

final class TransactionBindingsTest {
    @AutoClose
    private final EmbeddedBackend backend = new EmbeddedBackend(1);

    /** In the catalog, a rename and a rewrite by release 0.2.0 are a drop and a creation. */
    @Test
    void guardsARewriteOfAnEarlierReleaseUnderAnInheritedAsOf() {
        Catalog earlier = execute("CREATE TABLE archive (id int); CREATE TABLE orders (id int)");
        Catalog committed = execute("CREATE TABLE renamed (id int); DROP TABLE orders");
        Snapshot source = new Snapshot(1, committed, true);
        TransactionBindings bindings = new TransactionBindings();
        bindings.addCopy(earlier, List.of(earlier.getTable("orders").id()));
        CatalogTable rewritten = markUnrecordedChanges(committed.getTable("renamed"));

        for (CatalogTable table : List.of(rewritten, rewritten.toNewTable(rewritten.id() + 1))) {
            assertThatThrownBy(() -> bindings.checkNoSuccessor(table, source, committed))
                    .hasMessageContaining("was replaced");
        }
        bindings.checkNoSuccessor(committed.getTable("renamed"), source, committed);
        bindings.checkNoSuccessor(markUnrecordedChanges(committed.getTable("archive")), source, committed);
    }

    private static CatalogTable markUnrecordedChanges(CatalogTable table) {
        return new CatalogTable(
                table.definition(),
                table.declaredDefaults(),
                null,
                new TableEvolution(List.of(), 0, List.of(), 0, 0, List.of(), true));
    }

    private Catalog execute(String script) {
        backend.openSession().executeScript(script, _ -> {});
        return backend.getCachedCatalog();
    }
}
