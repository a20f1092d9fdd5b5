package dev.lockstep.connectors.postgres.source;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class NewPartitionTest extends MirrorFixture {
    /** The failed statement has the command id of the CREATE TABLE, and leaves it in the column's catalog row. The source's slot keeps a freeze from clearing its xmax. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void copiesAnAttachedPartitionAfterAFailedAlter(boolean isFrozen) throws Exception {
        if (isFrozen) {
            // On the shared server, another test's transaction could prevent the freeze.
            useOwnServer();
        }
        executeLocally(KEYED_TABLE);
        executeUpstream(KEYED_TABLE
                + " PARTITION BY RANGE (id); CREATE TABLE initial PARTITION OF $t FOR VALUES FROM (0) TO (999)");
        createSource();
        waitForStreaming();
        disconnectSource();
        executeUpstream("""
                CREATE TABLE staging (id int NOT NULL, amount int);
                INSERT INTO staging VALUES (-1, NULL), (-2, 5);
                ALTER TABLE $t ATTACH PARTITION staging DEFAULT""");
        assertThatThrownBy(() -> executeUpstream("ALTER TABLE staging ALTER COLUMN amount SET NOT NULL"))
                .hasMessageContaining("contains null values");
        if (isFrozen) {
            executeUpstream("VACUUM FREEZE pg_attribute");
        }

        reconnectSource();

        assertEqualityAtMarker(101);
    }
}
