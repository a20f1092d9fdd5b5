package dev.lockstep.connectors.kafka.format;

import static dev.lockstep.connectors.ConnectorCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lockstep.connectors.ConnectorCluster;
import dev.lockstep.connectors.runtime.ConnectorContext;
import dev.lockstep.connectors.source.SourceWriter;
import dev.lockstep.plan.catalog.CatalogTable;
import java.util.HexFormat;
import java.util.UUID;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Writes decoded changes for an unconfirmed source, whose own attempts fail before they connect or write. */
@Timeout(300)
final class DebeziumWriterTest {
    private static final ConnectorCluster CLUSTER = ConnectorCluster.getShared();

    private final String name = "changes_" + UUID.randomUUID().toString().replace("-", "");
    private SourceWriter writer;
    private DebeziumWriter changes;

    @BeforeEach
    void createSource() {
        CLUSTER.execute("""
                CREATE TABLE %1$s (id text PRIMARY KEY, amount double precision);
                CREATE SOURCE %1$s FROM kafka INTO %1$s WITH (bootstrap_servers = '127.0.0.1:1', sslrootcert = '/absent.pem', topic = t,
                    format = json, envelope = debezium, atomicity = record, all_changes_delivered = true)""".formatted(name));
        ConnectorContext context = new ConnectorContext(
                CLUSTER.getAccess(),
                requireNonNull(CLUSTER.getCatalog().findConnector(name)),
                new ConnectorContext.Status(ConnectorContext.State.STARTING, null, null, 0));
        writer = SourceWriter.open(context);
        changes = new RecordFormat(context)
                .createDebeziumWriter(context.getRelations(CatalogTable.class).getFirst(), "t", writer);
    }

    @AfterEach
    void dropSource() {
        writer.close();
        CLUSTER.execute("DROP TABLE %s CASCADE".formatted(name));
    }

    /** The old row has another value, as under REPLICA IDENTITY FULL or USING INDEX. An empty keyField stands for a key without a schema. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            7                      | 'type':'int32'                | false
            7                      | 'type':'int32','default':0    | false
            'EUR'                  | 'type':'string'               | false
            7                      | 'type':'int32','default':7    | true
            7                      |                               | true
            0                      | 'type':'int32'                | true
            ''                     | 'type':'string'               | true
            '00:00:00Z'            | 'type':'string'               | true
            '1970-01-01T00:00:00Z' | 'type':'string'               | true
            """)
    void refusesADeletionOnlyIfItsKeyMayBeADefault(String id, @Nullable String keyField, boolean isRefused) {
        String payload = "{'id':%s}".formatted(id);
        String key = keyField == null
                ? payload
                : "{'schema':{'type':'struct','fields':[{'field':'id',%s}]},'payload':%s}".formatted(keyField, payload);
        JsonNode event = new JsonDecoder(true)
                .decodeBytes(encodeJson("{'op':'d','before':{'id':'%s','amount':5}}".formatted(id.replace("'", ""))));

        Throwable failure =
                catchThrowable(() -> changes.writeChange(DebeziumChange.parseEvent(event, encodeJson(key), false)));

        if (isRefused) {
            assertThat(failure).hasMessageContaining("replica_identity_confirmed");
        } else {
            assertThat(failure).isNull();
        }
    }

    @ParameterizedTest
    @CsvSource({"0e, true", "10, false"})
    void findsTheDefaultInAnAvroKey(String hex, boolean hasDefault) {
        assertThat(createAvroDecoder("{'name':'id','type':'int','default':7}")
                        .mayHaveDefault(HexFormat.of().parseHex("0000000001" + hex)))
                .isEqualTo(hasDefault);
    }

    /** The shortest text of the float is 1234567.9. */
    @Test
    void widensAnAvroFloatExactly() {
        JsonNode event = createAvroDecoder("""
                        {'name':'op','type':'string'},
                        {'name':'after','type':{'type':'record','name':'Row','fields':[{'name':'id','type':'string'},{'name':'amount','type':'float'}]}}""")
                .decodeBytes(HexFormat.of().parseHex("0000000001" + "0263" + "0261" + "3fb49649"));

        changes.writeChange(DebeziumChange.parseEvent(event, null, false));
        writer.commitPart();
        writer.saveCommitted();

        waitUntil(() -> assertThat(CLUSTER.queryRows("TABLE " + name)).containsExactly("a|1234567.875"));
    }

    private static AvroDecoder createAvroDecoder(String fields) {
        Schema schema = new Schema.Parser()
                .parse("{'type':'record','name':'R','fields':[%s]}"
                        .formatted(fields)
                        .replace('\'', '"'));
        return new AvroDecoder(_ -> schema, false);
    }

    private static byte[] encodeJson(String text) {
        return text.replace('\'', '"').getBytes(UTF_8);
    }
}
