package dev.lockstep.connectors.kafka.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lockstep.core.LockstepException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.HexFormat;
import java.util.Map;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.io.DecoderFactory;
import org.apache.avro.io.EncoderFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class RecordDecoderTest {
    private static final Schema PAYMENT = parseSchema("""
            {'type':'record','name':'Payment','fields':[
                {'name':'amount','type':{'type':'bytes','logicalType':'decimal','precision':9,'scale':2}},
                {'name':'day','type':{'type':'int','logicalType':'date'}},
                {'name':'sent','type':{'type':'long','logicalType':'timestamp-millis'}},
                {'name':'cutoff','type':{'type':'long','logicalType':'time-micros'}},
                {'name':'id','type':{'type':'fixed','name':'Id','size':16,'logicalType':'uuid'}},
                {'name':'state','type':{'type':'enum','name':'State','symbols':['NEW','FINAL']}},
                {'name':'charges','type':{'type':'map','values':{'type':'array','items':'double'}}},
                {'name':'digest','type':'bytes'},
                {'name':'next','type':['null','string','Payment']}]}""");
    private static final String PAYMENT_DATUM = """
            {'amount':'ÿ!','day':-1,'sent':1500,'cutoff':86400000000,'id':'0123456789abcdef','state':'FINAL',
             'charges':{'é':[0.5,2]},'digest':'AB','next':{'string':'x'}}""";
    private static final String CONNECT_RECORD = """
            {'schema':{'type':'struct','fields':[\
            {'field':'amount','type':'bytes','name':'org.apache.kafka.connect.data.Decimal','parameters':{'scale':'2'}},\
            {'field':'rate','type':'struct','name':'io.debezium.data.VariableScaleDecimal'},\
            {'field':'days','type':'array','items':{'type':'int32','name':'io.debezium.time.Date'}}]},\
            'payload':{'amount':'AfQ=','rate':{'scale':3,'value':'AQ=='},'days':[1,null]}}""";

    @Test
    void decodesWhatAvroWrites() throws IOException {
        assertJson(decodeAvro(PAYMENT, encodePayment()), """
                {'amount':'-2.23','day':'1969-12-31','sent':'1970-01-01T00:00:01.500Z','cutoff':'24:00:00',\
                'id':'30313233-3435-3637-3839-616263646566','state':'FINAL','charges':{'é':[0.5,2.0]},'digest':'\\\\x4142','next':'x'}""");
    }

    @Test
    void convertsEachConnectRecordWithItsOwnSchema() {
        JsonDecoder decoder = new JsonDecoder(false);
        for (int scale : new int[] {2, 2, 1, 1, 2}) {
            assertJson(
                    decoder.decodeBytes(encodeJson(CONNECT_RECORD.replace("'2'", "'" + scale + "'"))),
                    "{'amount':'%s','rate':'0.001','days':['1970-01-02',null]}"
                            .formatted(BigDecimal.valueOf(500, scale)));
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            {'type':'string','logicalType':'decimal','precision':9}           | 0831323334               | 1234
            {'type':'string','logicalType':'date'}                            | 0278                     | x
            {'type':'bytes','logicalType':'uuid'}                             | 0201                     | \\x01
            {'type':'bytes','logicalType':'decimal','precision':20,'scale':10}| 0200                     | 0.0000000000
            {'type':'bytes','logicalType':'big-decimal'}                      | 06027b04                 | 1.23
            {'type':'fixed','name':'D','size':12,'logicalType':'duration'}    | 0100000002000000dc050000 | P1M2DT1.500S
            """)
    void convertsOnlyTheLogicalTypesThatFit(String schema, String hex, String expectedText) {
        assertThat(decodeAvro(parseSchema(schema), HexFormat.of().parseHex("0000000001" + hex))
                        .asText())
                .isEqualTo(expectedText);
    }

    @Test
    void keepsTheSignOfZero() {
        String text = "[-0.0,-0.00,-0,0.0,0,-0.5]";
        JsonNode numbers = new JsonDecoder(false).decodeBytes(encodeJson(text));
        assertJson(numbers, text);
        assertThat(numbers).extracting(JsonNode::asText).containsExactly("-0.0", "-0.00", "-0", "0.0", "0", "-0.5");
    }

    /** The default is the decimal 0.05. */
    @ParameterizedTest
    @CsvSource({"000205, false, true", "000205, true, false", "000206, false, false", "02, false, false"})
    void marksTheDefaultOfAnOptionalAvroField(String hex, boolean areNullsPreserved, boolean isAmbiguous) {
        Schema schema = parseSchema("""
                {'type':'record','name':'R','connect.name':'R','fields':[
                    {'name':'fee','type':[{'type':'bytes','logicalType':'decimal','precision':9,'scale':2},'null'],'default':'\\u0005'}]}""");
        JsonNode row = new AvroDecoder(_ -> schema, areNullsPreserved)
                .decodeBytes(HexFormat.of().parseHex("0000000001" + hex));
        assertThat(row.get("fee").isPojo()).isEqualTo(isAmbiguous);
    }

    /** A datum has the hexadecimal bytes, repeated. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            {'type':'array','items':'null'}                                      | feffffff07 | 1   | exceeds the limit
            {'type':'record','name':'R','fields':[{'name':'next','type':'R'}]}   | 00         | 1   | exceeds the limit
            'bytes'                                                              | feffffff07 | 1   | unexpected end
            'string'                                                             | 02ff       | 1   | not UTF-8
            ['null','int']                                                       | 04         | 1   | index=2
            'int'                                                                | 02         | 2   | bytes follow
            {'type':'fixed','name':'D','size':600,'logicalType':'decimal'}       | 11         | 600 | a decimal has 600 bytes
            """)
    void refusesAvroBeyondItsSchemaOrTheLimits(String schema, String hex, int count, String expectedError) {
        assertThatThrownBy(() ->
                        decodeAvro(parseSchema(schema), HexFormat.of().parseHex("0000000001" + hex.repeat(count))))
                .isInstanceOf(LockstepException.class)
                .hasMessageContaining(expectedError);
    }

    @Test
    void refusesAmbiguousOrOversizedJson() {
        Map.of(
                        "[".repeat(100_000),
                        "nesting depth",
                        "[" + "0,".repeat(1_100_000) + "0]",
                        "Token count",
                        "{'a':1,'a':2}",
                        "Duplicate field",
                        "{} {}",
                        "Trailing token",
                        "1".repeat(2000),
                        "Number value length",
                        " ",
                        "No content")
                .forEach((text, expectedError) -> assertThatThrownBy(
                                () -> new JsonDecoder(false).decodeBytes(encodeJson(text)))
                        .isInstanceOf(LockstepException.class)
                        .hasMessageContaining(expectedError));
    }

    @Test
    void decodesOrRefusesMutatedRecords() throws IOException {
        RecordFuzzer.mutateRecord(encodePayment(), new AvroDecoder(_ -> PAYMENT, false)::decodeBytes);
        RecordFuzzer.mutateRecord(encodeJson(CONNECT_RECORD), new JsonDecoder(false)::decodeBytes);
    }

    private static byte[] encodePayment() throws IOException {
        Object datum = new GenericDatumReader<>(PAYMENT)
                .read(null, DecoderFactory.get().jsonDecoder(PAYMENT, PAYMENT_DATUM.replace('\'', '"')));
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        output.write(new byte[5]);
        new GenericDatumWriter<>(PAYMENT).write(datum, EncoderFactory.get().directBinaryEncoder(output, null));
        return output.toByteArray();
    }

    private static JsonNode decodeAvro(Schema schema, byte[] bytes) {
        return new AvroDecoder(_ -> schema, false).decodeBytes(bytes);
    }

    private static Schema parseSchema(String text) {
        return new Schema.Parser().parse(text.replace('\'', '"'));
    }

    private static byte[] encodeJson(String text) {
        return text.replace('\'', '"').getBytes(UTF_8);
    }

    private static void assertJson(JsonNode value, String expectedText) {
        assertThat(value.toString()).isEqualTo(expectedText.replace('\'', '"'));
    }
}
