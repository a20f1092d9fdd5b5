package dev.lockstep.connectors.kafka;

import static dev.lockstep.connectors.ConnectorCluster.waitUntil;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import dev.lockstep.connectors.ConnectorCluster;
import dev.lockstep.connectors.runtime.ConnectorContext;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.plan.catalog.CatalogConnector;
import dev.lockstep.testing.KnownBug;
import java.io.IOException;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Debezium's events of one table, which a source applies one by one. */
@Timeout(300)
final class DebeziumValueTest {
    private static final ConnectorCluster CLUSTER = ConnectorCluster.getShared();
    private static final String PLACEHOLDER = "__debezium_unavailable_value";

    private final String name = "events_" + UUID.randomUUID().toString().replace("-", "");
    private FakeBroker broker;

    @BeforeEach
    void startBroker() throws IOException {
        broker = new FakeBroker();
    }

    @AfterEach
    void stopBroker() throws IOException {
        CLUSTER.execute("DROP TABLE IF EXISTS %s CASCADE".formatted(name));
        broker.close();
    }

    @Test
    void refusesASourceUntilDebeziumsSettingsAreConfirmed() {
        assertThatThrownBy(() -> CLUSTER.execute("""
                        CREATE TABLE %1$s (id int PRIMARY KEY);
                        CREATE SOURCE %1$s FROM kafka INTO %1$s WITH (bootstrap_servers = '127.0.0.1:%2$d', topic = t, format = json,
                            envelope = debezium, atomicity = record)""".formatted(name, broker.getPort())))
                .hasMessageContainingAll(
                        "skipped.operations=none", "publish_via_partition_root", "detaching a partition");
    }

    @Test
    void keepsInfiniteValuesAndExtendedYears() {
        String fields = """
                {'field':'day','type':'int32','name':'io.debezium.time.Date'},
                {'field':'label','type':'int32','name':'io.debezium.time.Date'},
                {'field':'sent','type':'int64','name':'io.debezium.time.MicroTimestamp'}""";
        long dayBeforeChrist = LocalDate.of(-43, 3, 15).toEpochDay();
        createSource(
                "(id int PRIMARY KEY, day date, label text, sent timestamp)",
                addSchema(
                        fields,
                        "{'op':'c','after':{'id':1,'day':2146033979,'label':-2147472691,'sent':%d}}"
                                .formatted(Long.MIN_VALUE)),
                addSchema(
                        fields,
                        "{'op':'c','after':{'id':2,'day':%1$d,'label':%1$d,'sent':%2$d}}"
                                .formatted(dayBeforeChrist, dayBeforeChrist * 86_400_000_000L)),
                "{'op':'c','after':{'id':3,'day':'-5877611-06-22Z','sent':'+292278994-08-16T23:00:00Z','label':''}}",
                "{'op':'c','after':{'id':4,'day':'0000-01-02Z','sent':'+12000-01-01T01:00:00Z','label':''}}");

        waitForRows(
                "1|infinity|-infinity|-infinity",
                "2|0044-03-15 BC|0044-03-15 BC|0044-03-15 00:00:00 BC",
                "3|-infinity||infinity",
                "4|0001-01-02 BC||12000-01-01 01:00:00");
    }

    @Test
    void keepsAValueForEachFormOfThePlaceholder() {
        String days = PLACEHOLDER.chars().mapToObj(Integer::toString).collect(Collectors.joining(","));
        createSource(
                "(id int PRIMARY KEY, revision int, body text)",
                "{'op':'c','after':{'id':1,'revision':1,'body':'old','ignored':'%s'}}".formatted(PLACEHOLDER),
                "{'op':'u','after':{'id':1,'revision':2,'body':'X19kZWJleml1bV91bmF2YWlsYWJsZV92YWx1ZQ=='}}",
                "{'op':'u','after':{'id':1,'revision':3,'body':['X19kZWJleml1bV91bmF2YWlsYWJsZV92YWx1ZQ==']}}",
                addSchema(
                        "{'field':'body','type':'array','items':{'type':'int32','name':'io.debezium.time.Date'}}",
                        "{'op':'u','after':{'id':1,'revision':4,'body':[%s]}}".formatted(days)));

        waitForRows("1|4|old");
    }

    @Test
    void movesTheRowOfATableWithoutAnUpstreamKey() {
        createSource(
                "(id int PRIMARY KEY, amount int)",
                "{'op':'r','after':{'id':1,'amount':5}}",
                "{'op':'u','before':{'id':1,'amount':5},'after':{'id':2,'amount':5}}");

        waitForRows("2|5");
    }

    @Test
    void stopsAtAChangeWithoutAColumnOfTheSnapshot() {
        createSource(
                "(id int PRIMARY KEY, amount int, doubled int)",
                "{'op':'r','after':{'id':1,'amount':1,'doubled':2}}",
                "{'op':'u','after':{'id':1,'amount':2}}");
        waitForError("lacks column \"doubled\"");

        CLUSTER.execute("ALTER TABLE %s DROP COLUMN doubled".formatted(name));

        waitForRows("1|2");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            {'op':'d','before':{'id':3,'body':'other'}}                      | USING INDEX
            {'op':'d','before':{'id':1},'source':{'txId':7}}                 | may have had two rows
            {'op':'u','after':{'id':1,'body':null}}                          | unchanged large one
            {'op':'u','after':{'id':1,'body':'__debezium_unavailable_value'}}| may have expired
            """)
    void stopsAtAnAmbiguousChangeUntilTheIdentityIsConfirmed(String event, String expectedError) {
        createSource(
                "(id int PRIMARY KEY, body text, sent timestamptz DEFAULT now()) WITH (retention = '1 day', retention_column = sent)",
                "{'op':'c','after':{'id':1,'body':'old'},'source':{'txId':7}}",
                addSchema("{'field':'body','type':'array','items':{'type':'float64'}}", event),
                "{'op':'c','after':{'id':2,'body':'last'}}");
        waitForError(expectedError);

        CLUSTER.execute("ALTER SOURCE %s SET (replica_identity_confirmed = true)".formatted(name));

        waitUntil(() -> assertThat(CLUSTER.queryRows("SELECT body FROM %s WHERE id = 2".formatted(name)))
                .containsExactly("last"));
    }

    @Test
    void noticesARetentionThatIsSetWhileItRuns() {
        String insert = "{'op':'c','after':{'id':1,'body':'old'}}";
        createSource("(id int PRIMARY KEY, body text, sent timestamptz)", insert);
        waitForRows("1|old|null");

        CLUSTER.execute("ALTER TABLE %s SET (retention = '1 day', retention_column = sent)".formatted(name));
        setEvents(insert, "{'op':'u','after':{'id':2,'body':'%s'}}".formatted(PLACEHOLDER));

        waitForError("may have expired");
    }

    @Test
    void refusesTheDeletionOfAnInsertedKeyInALaterAttempt() {
        createSource(
                "(id int PRIMARY KEY)",
                "{'op':'c','after':{'id':1},'source':{'txId':7}}",
                "junk",
                "{'op':'d','before':{'id':1},'source':{'txId':7}}");
        waitForError("offset=1");

        CLUSTER.execute("ALTER SOURCE %s SET (on_error = reject)".formatted(name));

        waitForError("may have had two rows");
        waitForRows("1");
    }

    @Test
    void stopsAtANullBitStringInAnUpdate() {
        createSource(
                "(id int PRIMARY KEY, mask text)",
                addSchema(
                        "{'field':'mask','type':'bytes','name':'io.debezium.data.Bits'}",
                        "{'op':'u','after':{'id':1,'mask':null}}"));

        waitForError("unchanged large one");
    }

    @Test
    void storesAnErrorForTheUnchangedValueOfAnAbsentRow() {
        List<String> events = new ArrayList<>(List.of(
                "{'op':'r','after':{'id':2,'amount':1,'body':'old'},'source':{'snapshot':'incremental'}}",
                "{'op':'u','after':{'id':2,'amount':2,'body':'%s'}}".formatted(PLACEHOLDER),
                "{'op':'u','after':{'id':1,'amount':3,'body':'%s'}}".formatted(PLACEHOLDER)));
        createSource(
                "(id int PRIMARY KEY, amount int, body text NOT NULL, is_new bool DEFAULT (now() > '2020-01-01'))",
                events.toArray(String[]::new));
        CLUSTER.execute("ALTER SOURCE %s SET (local_columns = is_new)".formatted(name));
        waitUntil(() -> assertThat(CLUSTER.queryRows("SELECT id, amount, is_new FROM " + name))
                .containsExactlyInAnyOrder("1|3|t", "2|2|t"));
        assertThatThrownBy(() -> CLUSTER.queryRows("SELECT body FROM " + name))
                .hasFieldOrPropertyWithValue("code", ErrorCode.UNREPRESENTABLE_SOURCE_VALUE);

        events.add("{'op':'r','after':{'id':1,'amount':3,'body':'large'},'source':{'snapshot':'incremental'}}");
        setEvents(events.toArray(String[]::new));

        waitForRows("1|3|large|t", "2|2|old|t");
    }

    @Test
    void stopsAtAFirstChangeWithoutAColumnUntilThatIsListedAsLocal() {
        createSource("(id int PRIMARY KEY, body text DEFAULT 'none')", "junk", "{'op':'c','after':{'id':1}}");
        waitForError("offset=0");
        CLUSTER.execute("ALTER SOURCE %s SET (on_error = reject)".formatted(name));
        waitForError("local_columns = 'sent, body'");

        CLUSTER.execute("ALTER SOURCE %s SET (local_columns = 'body')".formatted(name));

        waitForRows("1|none");
    }

    @Test
    @KnownBug(id = "W925", failure = "the rows after the insert")
    void neverStoresNullForAGeneratedColumnThatIsAddedLater() {
        String firstEvent = "{'op':'r','after':{'id':1}}";
        createSource("(id int PRIMARY KEY)", firstEvent);
        waitForRows("1");
        CLUSTER.execute("ALTER TABLE %s ADD COLUMN doubled int".formatted(name));

        setEvents(firstEvent, "{'op':'c','after':{'id':2}}", "junk");

        waitForError("malformed");
        assertThat(CLUSTER.queryRows("SELECT id FROM " + name))
                .as("the rows after the insert")
                .containsExactly("1");
    }

    /** The second record is another partition's or a replay's. In sourceFields, {@code N} stands for the position in the stream. */
    @ParameterizedTest
    @ValueSource(strings = {"'connector':'postgresql','sequence':'[\\'N\\',\\'1\\']'", "'connector':'mysql','ts_ms':N"})
    void requiresAColumnOnlyOfTheChangesAfterItsSnapshotRow(String sourceFields) {
        createSource(
                "(id int PRIMARY KEY, region text)",
                "{'op':'r','after':{'id':1,'region':'north'},'ts_ms':20,'source':{'snapshot':'incremental',%s}}"
                        .formatted(sourceFields.replace("N", "20")),
                "{'op':'u','after':{'id':2},'ts_ms':30,'source':{%s}}".formatted(sourceFields.replace("N", "10")),
                "{'op':'u','after':{'id':3},'ts_ms':40,'source':{%s}}".formatted(sourceFields.replace("N", "20")));

        waitForError("offset=2: the change lacks column \"region\"");
        waitForRows("1|north", "2|null");
    }

    /** The replica identity is an index on body. The upstream changes the key 1 to 2, or deletes the row. */
    @ParameterizedTest
    @ValueSource(strings = {"{'op':'u','after':{'id':2,'body':''}}", "{'op':'d','before':{'id':0,'body':''}}"})
    void stopsAtAChangeOfAKeyThatACompleteTableLacks(String event) {
        String row = "{'op':'r','after':{'id':1,'body':''}}";
        createSource("(id int PRIMARY KEY, body text)", row);
        waitForRows("1|");

        setEvents(row, event, "{'op':'c','after':{'id':3,'body':'c'}}");

        waitForError("USING INDEX");
        waitForRows("1|");
    }

    /** The update of key 9 precedes the snapshot, and that of key 2 is repeated after its delete. */
    @ParameterizedTest
    @ValueSource(strings = {"int", "numeric(9,2)", "numeric(30,2)", "varchar(3)"})
    void appliesOrdinaryUpdatesOfACompleteTable(String keyType) {
        String update = "{'op':'u','after':{'id':'%d','region':'o/n'},'source':{'ts_ms':%d}}";
        List<String> events = new ArrayList<>(List.of(
                "{'op':'r','after':{'id':'1','region':'o/n'},'ts_ms':10}",
                update.formatted(9, 5),
                "{'op':'c','after':{'id':'2','region':'o/n'}}",
                update.formatted(2, 20)));
        createSource(
                "(id %s, region text, PRIMARY KEY (region, id))".formatted(keyType), events.toArray(String[]::new));
        waitUntil(() -> assertThat(CLUSTER.queryRows("TABLE " + name)).hasSize(3));

        events.addAll(List.of(
                update.formatted(1, 30),
                update.formatted(2, 30),
                "{'op':'d','before':{'id':'2','region':'o/n'},'source':{'ts_ms':40}}",
                update.formatted(2, 30),
                "{'op':'c','after':{'id':'3','region':'o/n'}}"));
        setEvents(events.toArray(String[]::new));

        waitUntil(() -> assertThat(CLUSTER.queryRows("TABLE " + name))
                .as(this::fetchLastError)
                .hasSize(4));
    }

    @Test
    void appliesTheUpdateOfARejectedRow() {
        createSource(
                "(id int PRIMARY KEY, amount int)",
                "{'op':'r','after':{'id':1,'amount':1}}",
                "{'op':'c','after':{'id':2,'amount':'x'}}",
                "{'op':'u','after':{'id':2,'amount':2}}");
        waitForError("offset=1");

        CLUSTER.execute("ALTER SOURCE %s SET (on_error = reject)".formatted(name));

        waitForRows("1|1", "2|2");
    }

    /** The upstream table was empty at the snapshot. It has changed the key 1 to 2, and its replica identity is an index on body. */
    @Test
    @KnownBug(id = "W868", failure = "the rows after the update")
    void neverKeepsTheOldKeyOfAnUpdateUnderAnIdentityIndex() {
        createSource(
                "(id int PRIMARY KEY, body text)",
                "{'op':'c','after':{'id':1,'body':'a'}}",
                "{'op':'u','after':{'id':2,'body':'a'}}",
                "junk");

        waitForError("malformed");
        assertThat(CLUSTER.queryRows("TABLE " + name))
                .as("the rows after the update")
                .hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"r", "c"})
    void stopsAtAChangeWithTheFormerNameOfAColumn(String firstOperation) {
        String event = "{'op':'%s','after':{'id':1,'amount':%d},'source':{'ts_ms':%2$d}}";
        createSource(
                "(extra int, id int PRIMARY KEY, amount int); ALTER TABLE %s DROP extra".formatted(name),
                event.formatted(firstOperation, 1));
        waitForRows("1|1");
        CLUSTER.execute("ALTER TABLE %s RENAME amount TO balance".formatted(name));

        setEvents(event.formatted(firstOperation, 1), event.formatted("u", 2));

        waitForError("lacks column \"balance\"");
        CLUSTER.execute("ALTER TABLE %s RENAME balance TO amount".formatted(name));
        waitForRows("1|2");
    }

    @Test
    void stopsAtANullArrayInTheUpdateOfAKey() {
        String fields = "{'field':'body','type':'array','items':{'type':'float64'}}";
        createSource(
                "(id int PRIMARY KEY, body text)",
                addSchema(fields, "{'op':'c','after':{'id':1,'body':null}}"),
                FakeBroker.OLD_KEY_PREFIX + addSchema(fields, "{'op':'c','after':{'id':2,'body':null}}"));

        waitForError("offset=1: field \"body\" is NULL");
    }

    @Test
    void storesAnErrorForTheUnchangedValueOfAnUpdatedKey() {
        createSource(
                "(id int PRIMARY KEY, amount int, body text)",
                "{'op':'c','after':{'id':2,'amount':1,'body':'other'}}",
                FakeBroker.OLD_KEY_PREFIX
                        + "{'op':'c','after':{'id':2,'amount':2,'body':'%s'}}".formatted(PLACEHOLDER));

        waitUntil(() ->
                assertThat(CLUSTER.queryRows("SELECT id, amount FROM " + name)).containsExactly("2|2"));
        assertThatThrownBy(() -> CLUSTER.queryRows("SELECT body FROM " + name))
                .hasFieldOrPropertyWithValue("code", ErrorCode.UNREPRESENTABLE_SOURCE_VALUE);
    }

    @Test
    void stopsAtASnapshotWithoutColumnsUntilTheyAreListedAsLocal() {
        createSource("(id int PRIMARY KEY, body text, note text)", "{'op':'r','after':{'id':1}}");
        waitForError("local_columns = 'sent, body, note'");

        CLUSTER.execute("ALTER SOURCE %s SET (local_columns = 'sent, body, note')".formatted(name));

        waitForRows("1|null|null");
    }

    /** The second record is of another partition, and precedes the upstream's key. */
    @Test
    void stopsAtARecordWithoutAKeyAfterOneWithAKey() {
        String event = "at 0 for %s {'op':'c','after':{'id':%d,'amount':%d},'source':{'ts_ms':%3$d}}";
        createSource(
                "(id int PRIMARY KEY, amount int)",
                event.formatted("{'id':1}", 1, 20),
                event.formatted("none", 2, 10),
                event.formatted("none", 1, 30));

        waitForError("dropped its primary key");
        waitForRows("1|20", "2|10");
    }

    /** The upstream has dropped the partition of row 1 before its insert. */
    @Test
    @KnownBug(id = "W1069", failure = "the rows after the dropped partition")
    void neverKeepsTheRowsOfADroppedPartition() {
        createSource("(id int PRIMARY KEY)", "{'op':'r','after':{'id':1}}", "{'op':'c','after':{'id':2}}", "junk");

        waitForError("malformed");
        assertThat(CLUSTER.queryRows("TABLE " + name))
                .as("the rows after the dropped partition")
                .isNotIn(List.of("1", "2"), List.of("2", "1"));
    }

    @Test
    void continuesIfTheTableGetsAColumnBeforeTheUpstream() {
        createSource("(id int PRIMARY KEY)", "{'op':'c','after':{'id':1}}");
        waitForRows("1");

        CLUSTER.execute("ALTER TABLE %s ADD COLUMN body text".formatted(name));
        setEvents(
                "{'op':'c','after':{'id':1}}",
                "{'op':'c','after':{'id':2}}",
                "{'op':'c','after':{'id':3,'body':'new'}}");

        waitForRows("1|null", "2|null", "3|new");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            numeric(9,2) | '1.2300'               | 1.23       | '1.2345'
            numeric(9,2) | 123e-2                 | 1.23       | 1e-3
            varchar(3)   | 'a b'                  | a b        | 'abc '
            float8       | '1.2500000000000000'   | 1.25       | '1.25000000000000001'
            float8       | '0.10000000000000000'  | 0.1        | 9007199254740993
            date         | '2027-01-04T00:00:00Z' | 2027-01-04 | '2027-01-04T00:00:00.5Z'
            """)
    void stopsAtAValueThatItsColumnWouldRound(
            String type, String exactValue, String expectedText, String roundedValue) {
        createSource(
                "(id int PRIMARY KEY, value %s)".formatted(type),
                "{'op':'c','after':{'id':1,'value':%s}}".formatted(exactValue),
                "{'op':'c','after':{'id':2,'value':%s}}".formatted(roundedValue));

        waitForError("would round it");
        waitForRows("1|" + expectedText);
    }

    @Test
    void stopsASourceOfAnEarlierReleaseUntilDebeziumsSettingsAreConfirmed() {
        createSource("(id int PRIMARY KEY)");
        CatalogConnector source = requireNonNull(CLUSTER.getCatalog().findConnector(name));
        ConnectorContext context = new ConnectorContext(
                CLUSTER.getAccess(),
                source.withOptions(Maps.filterKeys(source.options(), key -> !key.equals("all_changes_delivered"))),
                new ConnectorContext.Status(ConnectorContext.State.STARTING, null, null, 0));

        assertThatThrownBy(new KafkaSource(context)::runAttempt)
                .hasMessageContaining("set all_changes_delivered = true");
    }

    private static String addSchema(String rowFields, String event) {
        return "{'schema':{'type':'struct','fields':[{'field':'after','type':'struct','fields':[%s]}]},'payload':%s}"
                .formatted(rowFields, event);
    }

    private void setEvents(String... events) {
        broker.setState(new FakeBroker.State(
                List.of(broker),
                0,
                Arrays.stream(events).map(event -> event.replace('\'', '"')).toList()));
    }

    private void createSource(String tableDefinition, String... events) {
        setEvents(events);
        CLUSTER.execute("""
                CREATE TABLE %1$s %2$s;
                CREATE SOURCE %1$s FROM kafka INTO %1$s WITH (bootstrap_servers = '127.0.0.1:%3$d', topic = %4$s, format = json, envelope = debezium,
                    atomicity = record, nulls_preserved = true, all_changes_delivered = true, unknown_fields = ignore, local_columns = sent)""".formatted(name, tableDefinition, broker.getPort(), FakeBroker.TOPIC));
    }

    private void waitForRows(String... expectedRows) {
        waitUntil(() -> assertThat(CLUSTER.queryRows("TABLE " + name))
                .as(this::fetchLastError)
                .containsExactlyInAnyOrder(expectedRows));
    }

    private void waitForError(String expectedError) {
        waitUntil(() -> assertThat(fetchLastError()).contains(expectedError));
    }

    private String fetchLastError() {
        return String.join(
                "", CLUSTER.queryRows("SELECT last_error FROM lockstep.connectors WHERE name = '%s'".formatted(name)));
    }
}
