package dev.lockstep.connectors.postgres.sink;

import static dev.lockstep.connectors.ConnectorCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class RefusedRowTest extends SinkFixture {
    /** The updates between the duplicate and its deletion exceed one batch of the feed. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE UNIQUE INDEX ON $v (value)",
                "CREATE FUNCTION refuse() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE 'duplicate key'; END $$;"
                        + " CREATE TRIGGER refuse AFTER INSERT ON $v FOR EACH ROW WHEN (new.id = 0) EXECUTE FUNCTION refuse()"
            })
    void continuesOnceALaterTimestampLacksTheRow(String constraint) throws SQLException {
        CLUSTER.execute(expandName("CREATE TABLE $v_rows (id int PRIMARY KEY, value int, revision int, note text)"));
        CLUSTER.execute(expandName(
                "INSERT INTO $v_rows SELECT id, id, 0, repeat(md5(id::text), 30) FROM generate_series(1, 1000) AS id"));
        CLUSTER.execute(expandName("CREATE MATERIALIZED VIEW $v AS TABLE $v_rows"));
        createSink(CLUSTER, "$v");
        waitUntil(() -> assertThat(queryTarget("SELECT count(*) FROM $v")).containsExactly("1000"));
        executeInTarget(constraint);
        CLUSTER.execute(expandName("INSERT INTO $v_rows VALUES (0, 1, 0, '')"));
        waitForFailure(CLUSTER, "duplicate key");
        for (int revision = 1; revision <= 20; revision++) {
            CLUSTER.execute(expandName("UPDATE $v_rows SET revision = " + revision));
        }

        CLUSTER.execute(expandName("DELETE FROM $v_rows WHERE id = 0"));

        waitUntil(() -> assertThat(queryTarget("SELECT min(revision) FROM $v")).containsExactly("20"));
        CLUSTER.execute(expandName("DROP TABLE $v_rows CASCADE"));
    }
}
