package dev.lockstep.connectors.postgres.source;

import static dev.lockstep.connectors.ConnectorCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.testing.KnownBug;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The text of a {@code reg*} or {@code aclitem} value has the current name of another object. */
final class ObjectNameTest extends MirrorFixture {
    @Test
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

    /** The source's user is no superuser, and has no privilege on the objects. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            regclass      | CREATE SCHEMA s; CREATE TABLE s.a ()        | 's.a'       | ALTER SCHEMA s RENAME TO b
            regclass      | CREATE SEQUENCE a                           | 'a'         | DROP SEQUENCE a
            regcollation  | CREATE COLLATION a FROM "C"                 | 'a'         | ALTER COLLATION a RENAME TO b
            regconfig     | CREATE TEXT SEARCH CONFIGURATION a (COPY = simple)  | 'a' | DROP TEXT SEARCH CONFIGURATION a
            regdictionary | CREATE TEXT SEARCH DICTIONARY a (TEMPLATE = simple) | 'a' | DROP TEXT SEARCH DICTIONARY a
            regnamespace  | CREATE SCHEMA a                             | 'a'         | ALTER SCHEMA a RENAME TO b
            regoper       | CREATE OPERATOR ### (FUNCTION = int4um, RIGHTARG = int) | '###' | DROP OPERATOR ### (NONE, int)
            regoperator   | CREATE OPERATOR ### (FUNCTION = int4um, RIGHTARG = int) | '###(NONE,int)' | DROP OPERATOR ### (NONE, int)
            regproc       | CREATE FUNCTION a() RETURNS int RETURN 1    | 'a'         | CREATE FUNCTION a(int) RETURNS int RETURN 1
            regprocedure  | CREATE TABLE a (); CREATE FUNCTION f(a) RETURNS int RETURN 1 | 'f(a)' | ALTER TABLE a RENAME TO b
            regrole       | CREATE ROLE $t_a                            | '$t_a'      | ALTER ROLE $t_a RENAME TO $t_b
            regtype       | CREATE DOMAIN a int                         | 'a[]'       | ALTER DOMAIN a RENAME TO b
            aclitem[]     | CREATE ROLE "$t=""/a" | ARRAY['=r/postgres', '"$t=""/a"=r*w/postgres']::aclitem[] | DROP ROLE "$t=""/a"
            """)
    void takesASnapshotOnlyAfterAStreamedNameHasChanged(String type, String creation, String value, String change)
            throws Exception {
        executeUpstream(creation);

        assertSnapshotOnlyAfterChange(type, value, change);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            reference[]         | ARRAY[NULL, ('x,"y)', NULL, ARRAY[$r, NULL, 0, 4000000000::oid], '')]::reference[]
            relation_range[]    | ARRAY['empty', relation_range($r, NULL)]
            relation_multirange | relation_multirange(relation_range(NULL, 'pg_class'), relation_range($r, $r, '[]'))
            """)
    void findsNamesInsideOtherTypes(String type, String value) throws Exception {
        String tableName = "\"a \"\"b\"\", {c}(d)\\\"";
        executeUpstream("CREATE TABLE " + tableName + " ()", """
                CREATE DOMAIN relations regclass[];
                CREATE TYPE reference AS (note text, dropped int, absent regclass, targets relations, suffix text);
                ALTER TYPE reference DROP ATTRIBUTE dropped;
                CREATE TYPE relation_range AS RANGE (subtype = regclass)""");

        assertSnapshotOnlyAfterChange(
                type,
                value.replace("$r", "'" + tableName + "'::regclass"),
                "ALTER TABLE " + tableName + " RENAME TO b");
    }

    /** Each streamed or copied name exists afterward, but not as that of the value's table. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "$swap",
                "CREATE SCHEMA a CREATE TABLE b (); INSERT INTO $t VALUES (3, 'a.b'); ALTER SCHEMA a RENAME TO c; CREATE SCHEMA a CREATE TABLE b ()",
                "CREATE SCHEMA postgres CREATE TABLE b (); INSERT INTO $t VALUES (3, 'b'); ALTER SCHEMA postgres RENAME TO c; CREATE TABLE b ()",
                "CREATE TABLE b (); INSERT INTO $t VALUES (3, 'b'); CREATE SCHEMA postgres CREATE TABLE b ()",
                "$swap; INSERT INTO $t VALUES (3, 'orders'); $swap",
                "INSERT INTO $t VALUES (3, 'staging'); ALTER TABLE staging RENAME TO loaded; CREATE TABLE staging ()",
                "CREATE SCHEMA postgres; CREATE TABLE staging (); INSERT INTO $t VALUES (3, 'staging'); DROP TABLE staging"
            })
    void noticesThatANameHasMovedToAnotherTable(String script) throws Exception {
        startMirror();

        executeWhileDisconnected(script.replace("$swap", formatSwap("TABLE", "orders", "staging")));

        assertEqualityAtMarker(101);
    }

    @Test
    void noticesAReversedSwapOfRoles() throws Exception {
        useOwnServer();
        executeUpstream("CREATE ROLE $t_a; CREATE ROLE $t_b");
        startEmptyMirror("regrole");
        String swap = formatSwap("ROLE", "$t_a", "$t_b");

        executeUpstream(swap + "; INSERT INTO $t VALUES (1, '$t_a');" + swap);

        assertEqualityAtMarker(101);
    }

    @Test
    void takesNoSnapshotForANewOrTruncatedReferencedTable() throws Exception {
        startMirror();
        List<String> slots = listSlots();

        executeUpstream(
                "CREATE TABLE created (); INSERT INTO $t VALUES (3, 'created')",
                "TRUNCATE orders; GRANT SELECT ON orders TO PUBLIC; INSERT INTO $t VALUES (4, 'orders')");

        assertEqualityAtMarker(101);
        assertThat(listSlots()).isEqualTo(slots);
    }

    @Test
    void takesNoSnapshotForATableOfTheSameNameInANewSchema() throws Exception {
        assertNoSnapshotAfterNewSchema(
                "CREATE SCHEMA tenant; CREATE TABLE tenant.orders (); INSERT INTO $t VALUES (2, 'tenant.orders')");
    }

    @Test
    @KnownBug(id = "R113", failure = "the slots after the new schema")
    void takesNoSnapshotForAnUnqualifiedNameThatAnotherSchemaHas() throws Exception {
        assertNoSnapshotAfterNewSchema(
                "CREATE SCHEMA tenant CREATE TABLE items (); CREATE TABLE items (); INSERT INTO $t VALUES (2, 'items')");
    }

    private void assertNoSnapshotAfterNewSchema(String change) throws Exception {
        startMirror();
        List<String> slots = listSlots();

        executeUpstream(change);

        assertEqualityAtMarker(101);
        assertThat(listSlots()).as("the slots after the new schema").isEqualTo(slots);
    }

    @Test
    void takesNoSnapshotAfterAReferencedRoleGetsAPassword() throws Exception {
        assertNoSnapshotAfterRoleChange("ALTER ROLE role_200 PASSWORD 'rotated'");
    }

    @Test
    @KnownBug(id = "R114", failure = "the slots after the password change")
    void takesNoSnapshotAfterAPasswordChangeAndADroppedRole() throws Exception {
        assertNoSnapshotAfterRoleChange("ALTER ROLE role_200 PASSWORD 'rotated'; DROP ROLE role_1");
    }

    @Test
    void noticesThatANewRoleHasTakenAName() throws Exception {
        useOwnServer();
        executeUpstream("CREATE ROLE $t_a");
        startEmptyMirror("regrole");

        executeUpstream("INSERT INTO $t VALUES (1, '$t_a'); ALTER ROLE $t_a RENAME TO $t_b; CREATE ROLE $t_a");

        assertEqualityAtMarker(101);
    }

    private void assertNoSnapshotAfterRoleChange(String change) throws Exception {
        useOwnServer();
        // The roles fill a page of pg_authid, so the update adds an index entry. The idle slot retains the old one.
        executeUpstream(
                "DO 'BEGIN FOR i IN 1..400 LOOP EXECUTE ''CREATE ROLE role_'' || i; END LOOP; END'",
                "SELECT pg_create_logical_replication_slot('idle', 'pgoutput')");
        startEmptyMirror("regrole");
        List<String> slots = listSlots();

        executeUpstream(change, "INSERT INTO $t VALUES (1, 'role_200')");

        waitUntil(() -> assertThat(!listSlots().containsAll(slots)
                        || !queryLocally("TABLE $t").isEmpty())
                .isTrue());
        assertThat(listSlots()).as("the slots after the password change").containsAll(slots);
    }

    @Test
    void replacesTheNamesThatAnEarlierReleaseHasCopied() throws Exception {
        startMirror();
        disconnectSource();
        deletePositions("snapshot_horizon", "regclass name orders");
        executeUpstream("ALTER TABLE orders RENAME TO sales");

        reconnectSource();

        assertEqualityAtMarker(101);
    }

    private void assertSnapshotOnlyAfterChange(String type, String value, String change) throws SQLException {
        startEmptyMirror(type);
        List<String> slots = listSlots();
        executeUpstream("INSERT INTO $t VALUES (1, %s)".formatted(value));
        assertEqualityAtMarker(101);
        disconnectSource();
        executeLocally("ALTER SOURCE $t SET (user = $t_reader)");
        assertEqualityAtMarker(102);
        assertThat(listSlots()).as("the slots before the change").isEqualTo(slots);

        executeUpstream(change);

        assertEqualityAtMarker(103);
    }

    private static String formatSwap(String objectKind, String firstName, String secondName) {
        return "ALTER %1$s %2$s RENAME TO $t_swapped; ALTER %1$s %3$s RENAME TO %2$s; ALTER %1$s $t_swapped RENAME TO %3$s"
                .formatted(objectKind, firstName, secondName);
    }

    private void startEmptyMirror(String type) throws SQLException {
        executeLocally("CREATE TABLE $t (id int PRIMARY KEY, value text)");
        executeUpstream("""
                CREATE TABLE $t (id int PRIMARY KEY, value %s); CREATE PUBLICATION $t FOR TABLE $t;
                CREATE USER $t_reader REPLICATION; GRANT SELECT ON $t TO $t_reader""".formatted(type));
        createSource(getOptions(server.getPort(), "$t_reader"));
        waitForStreaming();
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
