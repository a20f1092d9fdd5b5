package dev.lockstep.connectors.postgres.source;

import org.junit.jupiter.api.Test;

final class DroppedColumnTest extends MirrorFixture {
    @Test
    void mirrorsATableFromWhichColumnsWereDropped() throws Exception {
        createTables(
                "CREATE TABLE $t (label text NOT NULL, id int PRIMARY KEY, day date, body text, amount int, rate numeric NOT NULL);"
                        + " ALTER TABLE $t DROP label, DROP day, DROP rate",
                "INSERT INTO $t VALUES (1, %s, 5), (2, 'x', 6)".formatted(TOASTED_VALUE));
        createSource();
        waitForStreaming();

        executeUpstream("UPDATE $t SET amount = 7", "UPDATE $t SET id = id + 2");

        assertEqualityAtMarker(101);
    }
}
