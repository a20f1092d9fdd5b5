package dev.lockstep.connectors.postgres.source;

import static dev.lockstep.connectors.ConnectorCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.testing.KnownBug;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The publication withholds changes of a mirrored partition only between two reads of the upstream's catalog. */
final class TransientMembershipTest extends MirrorFixture {
    private static final String ROOT = """
            CREATE SCHEMA roots;
            CREATE TABLE roots.parent (LIKE $t INCLUDING ALL) PARTITION BY RANGE (id);
            ALTER TABLE roots.parent ATTACH PARTITION $t DEFAULT""";

    /** Adds the root with another publication's filter and a fixed OID, as ADD TABLE may after a wraparound of OIDs. */
    private static final String INSERT_MEMBERSHIP = """
            INSERT INTO pg_publication_rel (oid, prpubid, prrelid, prqual)
            SELECT 4000000000, p.oid, prrelid, prqual FROM pg_publication p, pg_publication_rel
            WHERE pubname = '$t' AND prqual IS NOT NULL;
            -- Invalidates the walsender's cached filters.
            ALTER PUBLICATION other SET (publish = 'insert');
            GRANT SELECT ON $t TO PUBLIC""";

    private static final String DROP_MEMBERSHIP = "ALTER PUBLICATION $t DROP TABLE roots.parent";

    @Test
    void copiesRowsThatABriefFilterOfThePartitionHasSuppressed() throws Exception {
        startMirror("TABLE roots.parent");

        executeUpstream(formatFilteredInsert("$t", 1));
        assertEqualityAtMarker(101);
        executeWhileDisconnected(formatFilteredInsert("$t", 2).split(";"));
        assertEqualityAtMarker(102);
    }

    @Test
    void copiesARowThatWasWrittenWhileTheRootWasInAnotherSchema() throws Exception {
        startMirror("TABLES IN SCHEMA roots");

        executeUpstream(
                "ALTER TABLE roots.parent SET SCHEMA public; INSERT INTO $t VALUES (1, 5); ALTER TABLE parent SET SCHEMA roots");

        assertEqualityAtMarker(101);
    }

    /** Another slot keeps the deleted memberships. One of them has the highest OID, as after a wraparound. */
    @Test
    void noticesEachBriefMembershipWhateverItsOid() throws Exception {
        useOwnServer();
        executeUpstream("SELECT pg_create_logical_replication_slot('other_consumer', 'pgoutput')", """
                CREATE TABLE other (); CREATE PUBLICATION other FOR TABLE other;
                INSERT INTO pg_publication_rel (oid, prpubid, prrelid) VALUES (4294967295, 1, 1);
                DELETE FROM pg_publication_rel WHERE oid = 4294967295""");
        startMirror("TABLE $t WITH (publish_via_partition_root)");

        for (int id = 1; id <= 2; id++) {
            executeUpstream(formatFilteredInsert("roots.parent", id));
            assertEqualityAtMarker(100 + id);
        }

        List<String> slots = listSlots();
        assertEqualityAtMarker(103);
        assertEqualityAtMarker(104);
        assertThat(listSlots()).as("the slots without another membership").isEqualTo(slots);
    }

    @Test
    void noticesAMembershipWithTheOidOfOneThatItHasSeenVanish() throws Exception {
        startMirrorWithFormerMembership();
        executeUpstream("SELECT pg_drop_replication_slot('other_consumer')");
        waitUntilMembershipVanishes();
        assertEqualityAtMarker(101);
        assertEqualityAtMarker(102);

        executeWhileDisconnected(INSERT_MEMBERSHIP, "INSERT INTO $t VALUES (1, 5)", DROP_MEMBERSHIP);

        assertEqualityAtMarker(103);
    }

    @Test
    void noticesAMembershipWithTheOidOfOneThatVanishedDuringTheDisconnection() throws Exception {
        startMirrorWithFormerMembership();
        disconnectSource();
        executeUpstream("SELECT pg_drop_replication_slot('other_consumer')");
        waitUntilMembershipVanishes();

        executeUpstream(INSERT_MEMBERSHIP, "INSERT INTO $t VALUES (1, 5)", DROP_MEMBERSHIP);
        reconnectSource();

        assertEqualityAtMarker(101);
    }

    /** Runs the checks of two consecutive verifications, since a running source would see the old entry vanish. */
    @Test
    @KnownBug(id = "L45", failure = "whether the second verification finds a new membership")
    void noticesAMembershipWithTheOidOfOneThatVanishedSinceTheLastVerification() throws Exception {
        createFormerMembership();
        try (Connection connection = server.connect(name)) {
            CatalogIndexes indexes = new CatalogIndexes(connection);
            List<Long> formerMemberships = indexes.listInvisibleMemberships();
            executeUpstream("SELECT pg_drop_replication_slot('other_consumer')");
            waitUntilMembershipVanishes();

            executeUpstream(
                    "SELECT pg_create_logical_replication_slot('source', 'pgoutput')",
                    INSERT_MEMBERSHIP,
                    DROP_MEMBERSHIP);

            assertThat(indexes.listInvisibleMemberships()).hasSize(1);
            assertThat(indexes.hasInvisibleMembershipExcept(formerMemberships))
                    .as("whether the second verification finds a new membership")
                    .isTrue();
        }
    }

    private void startMirrorWithFormerMembership() throws SQLException {
        createFormerMembership();
        createSource(getOptions());
        waitForStreaming();
    }

    private void createFormerMembership() throws SQLException {
        useOwnServer();
        createTables(
                KEYED_TABLE,
                ROOT,
                "SELECT pg_create_logical_replication_slot('other_consumer', 'pgoutput')",
                "CREATE PUBLICATION $t FOR TABLE $t WITH (publish_via_partition_root)",
                "CREATE PUBLICATION other FOR TABLE roots.parent WHERE (id < 0) WITH (publish_via_partition_root)",
                INSERT_MEMBERSHIP,
                DROP_MEMBERSHIP,
                "SELECT txid_current()");
    }

    private void waitUntilMembershipVanishes() {
        waitUntil(() -> {
            executeUpstream("VACUUM (INDEX_CLEANUP ON) pg_publication_rel");
            try (Connection connection = server.connect(name)) {
                assertThat(new CatalogIndexes(connection).listInvisibleMemberships())
                        .isEmpty();
            }
        });
    }

    private void startMirror(String publishedObjects) throws SQLException {
        createTables(KEYED_TABLE, ROOT, "CREATE PUBLICATION $t FOR " + publishedObjects);
        createSource(getOptions());
        waitForStreaming();
    }

    private static String formatFilteredInsert(String tableName, int id) {
        return "ALTER PUBLICATION $t ADD TABLE %1$s WHERE (id < 0); INSERT INTO $t VALUES (%2$d, 5); ALTER PUBLICATION $t DROP TABLE %1$s"
                .formatted(tableName, id);
    }
}
