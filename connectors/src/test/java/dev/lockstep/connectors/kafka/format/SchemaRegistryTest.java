package dev.lockstep.connectors.kafka.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import dev.lockstep.connectors.runtime.ConnectorException;
import dev.lockstep.core.LockstepException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.avro.Schema;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class SchemaRegistryTest {
    private final Map<String, String> responsesByPath = new ConcurrentHashMap<>();
    private HttpServer server;
    private SchemaRegistry registry;

    @BeforeEach
    void startServer() throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", exchange -> {
            boolean isAuthorized =
                    "Basic dXNlcjpzZWNyZXQ=".equals(exchange.getRequestHeaders().getFirst("Authorization"));
            String response =
                    isAuthorized ? responsesByPath.get(exchange.getRequestURI().getRawPath()) : "401";
            try (exchange) {
                exchange.sendResponseHeaders(Integer.parseInt(response.substring(0, 3)), 0);
                exchange.getResponseBody().write(response.substring(3).getBytes(UTF_8));
            }
        });
        server.start();
        registry = new SchemaRegistry(
                "http://127.0.0.1:%d/".formatted(server.getAddress().getPort()), "user", "secret", "");
    }

    @AfterEach
    void stopServer() {
        registry.close();
        server.stop(0);
    }

    @Test
    void resolvesReferencesOnce() {
        responsesByPath.put("/schemas/ids/1", """
                200 {"schema":"[\\"null\\",\\"Id\\"]","references":[{"name":"Id","subject":"a/b c","version":3}]}""");
        responsesByPath.put("/subjects/a%2Fb%20c/versions/3", """
                200 {"schema":"{\\"type\\":\\"fixed\\",\\"name\\":\\"Id\\",\\"size\\":4}"}""");

        Schema schema = registry.fetchSchema(1);

        assertThat(schema.getTypes().getLast().getFixedSize()).isEqualTo(4);
        responsesByPath.clear();
        assertThat(registry.fetchSchema(1)).isSameAs(schema);
    }

    /** {@code on_error = reject} must not discard records because of the registry's failure. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            404 {"error_code":40403}                      | true  | has no schema
            200 {"schema":"","schemaType":"PROTOBUF"}     | true  | instead of AVRO
            404 <html>                                    | false | check schema_registry_url
            401 {"message":"Unauthorized"}                | false | Unauthorized
            503 {}                                        | false | status=503
            200 {"schema":"{"}                            | false | no valid Avro schema
            """)
    void blamesARecordOnlyForItsSchemaId(String response, boolean isMalformed, String expectedError) {
        responsesByPath.put("/schemas/ids/1", response);

        assertThatThrownBy(() -> registry.fetchSchema(1))
                .isInstanceOf(isMalformed ? LockstepException.class : ConnectorException.class)
                .hasMessageContaining(expectedError);
    }
}
