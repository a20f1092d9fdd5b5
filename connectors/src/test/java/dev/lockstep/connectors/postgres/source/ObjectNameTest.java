package dev.lockstep.connectors.postgres.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.testing.KnownBug;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The text of a {@code regclass} value is the current name of another object. */
final class ObjectNameTest extends MirrorFixture {
    @Test
    @KnownBug(id = "W80", failure = "the rows after the rename")
    void copiesTheNewNameOfAReferencedTable() throws Exception {
        startMirror();

        executeBeforeMarker("ALTER TABLE orders RENAME TO sales");

        assertThat(queryLocally("TABLE $t"))
                .as("the rows after the rename")
                .containsExactlyInAnyOrder("1|sales", "2|sales");
    }

    @Test
    void takesNoSnapshotAfterAnUnreferencedTableIsDropped() throws Exception {
        startMirror();
        List<String> slots = listSlots();

        executeBeforeMarker("DROP TABLE staging");

        assertThat(listSlots()).isEqualTo(slots);
    }

    private void startMirror() throws SQLException {
        executeLocally("CREATE TABLE $t (id int PRIMARY KEY, relation text)");
        executeUpstream("""
                CREATE TABLE orders (); CREATE TABLE staging ();
                CREATE TABLE $t (id int PRIMARY KEY, relation regclass); INSERT INTO $t VALUES (1, 'orders')""");
        createSource();
        waitForStreaming();
    }

    private void executeBeforeMarker(String statement) throws SQLException {
        executeUpstream(statement, "INSERT INTO $t SELECT 2, relation FROM $t");
        waitForRows("SELECT id FROM $t", List.of("1", "2"));
    }
}
