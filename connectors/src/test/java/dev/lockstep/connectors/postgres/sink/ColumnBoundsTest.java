package dev.lockstep.connectors.postgres.sink;

import static dev.lockstep.connectors.ConnectorCluster.waitUntil;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.Column;
import dev.lockstep.core.DataType;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogView;
import dev.lockstep.query.CatalogCommit;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A view's column loses the length or precision with which the sink has created its table. Concurrent DDL would abort the scripts. */
@Isolated
@Execution(ExecutionMode.SAME_THREAD)
final class ColumnBoundsTest extends SinkFixture {
    @Test
    void widensATextWhileTheSinkRuns() throws SQLException {
        CLUSTER.execute(expandName("""
                CREATE TABLE $v_table (code varchar);
                INSERT INTO $v_table VALUES ('North');
                CREATE MATERIALIZED VIEW $v AS SELECT code AS value FROM $v_table"""));
        // Release 0.2.0 gave some views such a length.
        Catalog catalog = CLUSTER.getCatalog();
        CatalogView view = (CatalogView) requireNonNull(catalog.findRelation(expandName("$v")));
        Catalog bounded = catalog.buildNextVersion()
                .putRelation(view.withNames(view.name(), List.of(new Column("value", DataType.varchar(5), true))))
                .build();
        CLUSTER.getAccess().gateway().commitCatalog(new CatalogCommit(bounded)).join();
        createSink(CLUSTER, "$v");
        waitForValue("North");

        CLUSTER.execute(
                expandName(
                        "CREATE OR REPLACE MATERIALIZED VIEW $v AS SELECT (code || 'ern Trading')::varchar AS value FROM $v_table"));

        waitForValue("Northern Trading");
    }

    @Test
    void keepsANumericWithTheViewsScaleThatAViewOfTheTargetReads() throws SQLException {
        createNumericSink("numeric(9,2)", "CREATE VIEW report AS SELECT value FROM $v");

        waitUntil(() -> assertThat(queryTarget("SELECT value FROM report")).containsExactly("12.25"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"numeric(9,1)", "numeric(3,2)"})
    void widensANumeric(String targetType) throws SQLException {
        createNumericSink(targetType, "");

        waitForValue("12.25");
    }

    private void createNumericSink(String targetType, String targetScript) throws SQLException {
        CLUSTER.execute(expandName("""
                CREATE TABLE $v_table (amount numeric(9,2));
                INSERT INTO $v_table VALUES (1);
                CREATE MATERIALIZED VIEW $v AS SELECT max(amount) AS value FROM $v_table"""));
        createSink(CLUSTER, "$v");
        waitForValue("1.00");
        stopSink();
        executeInTarget("ALTER TABLE $v ALTER COLUMN value TYPE %s; %s".formatted(targetType, targetScript));
        CLUSTER.execute(expandName("UPDATE $v_table SET amount = 12.25"));
        CLUSTER.execute(expandName("ALTER SINK $v SET (user = postgres)"));
    }
}
