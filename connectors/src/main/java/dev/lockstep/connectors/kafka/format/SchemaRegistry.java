package dev.lockstep.connectors.kafka.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.google.common.base.CharMatcher;
import com.google.common.cache.CacheBuilder;
import com.google.common.net.UrlEscapers;
import dev.lockstep.connectors.runtime.ConnectorException;
import dev.lockstep.core.LockstepException;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.ByteArrayInputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Base64;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import org.apache.avro.NameValidator;
import org.apache.avro.Schema;

/** Fetches Avro schemas through the REST API of Confluent's registry, which Apicurio, Karapace and Redpanda also have. */
public final class SchemaRegistry implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    private static final int MAX_RESPONSE_BYTES = 4 << 20;
    private static final int MAX_REFERENCE_COUNT = 200;
    private static final int MAX_CACHED_SCHEMA_COUNT = 256;
    private static final int SCHEMA_NOT_FOUND = 40403;

    private final String url;
    private final String authorization;
    private final HttpClient client;
    private final Map<Integer, Schema> schemasById = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumSize(MAX_CACHED_SCHEMA_COUNT)
            .<Integer, Schema>build()
            .asMap();

    /** An empty userName means no authentication, and an empty rootCertificates, which is PEM text, means the JDK's. */
    public SchemaRegistry(String url, String userName, String password, String rootCertificates) {
        this.url = CharMatcher.is('/').trimTrailingFrom(url);
        authorization = userName.isEmpty()
                ? ""
                : "Basic " + Base64.getEncoder().encodeToString((userName + ":" + password).getBytes(UTF_8));
        HttpClient.Builder builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
        if (!rootCertificates.isEmpty()) {
            builder.sslContext(createSslContext(rootCertificates));
        }
        client = builder.build();
    }

    /** Throws a LockstepException if the registry has no Avro schema with this id, and a ConnectorException for any other failure. */
    public Schema fetchSchema(int schemaId) {
        Schema schema = schemasById.get(schemaId);
        if (schema == null) {
            schema = parseSchema(
                    "/schemas/ids/" + schemaId,
                    new Schema.Parser(NameValidator.NO_VALIDATION).setValidateDefaults(false),
                    new HashSet<>());
            schemasById.put(schemaId, schema);
        }
        return schema;
    }

    @Override
    public void close() {
        client.shutdownNow();
    }

    private Schema parseSchema(String path, Schema.Parser parser, Set<String> referencePaths) {
        JsonNode response = fetchJson(path);
        if (!response.path("schemaType").asText("AVRO").equals("AVRO")) {
            throw RecordDecoder.createError(
                    "the schema at %s has schemaType=%s instead of AVRO", path, response.get("schemaType"));
        }
        for (JsonNode reference : response.path("references")) {
            String referencePath = "/subjects/%s/versions/%d"
                    .formatted(
                            UrlEscapers.urlPathSegmentEscaper()
                                    .escape(reference.path("subject").asText()),
                            reference.path("version").asInt());
            if (referencePaths.size() > MAX_REFERENCE_COUNT) {
                throw RecordDecoder.createError("the schema has over %d references", MAX_REFERENCE_COUNT);
            } else if (referencePaths.add(referencePath)) {
                parseSchema(referencePath, parser, referencePaths);
            }
        }
        try {
            return parser.parse(response.path("schema").asText());
        } catch (RuntimeException failure) {
            throw ConnectorException.createPermanent(
                    "%s%s has no valid Avro schema: %s", url, path, failure.getMessage());
        }
    }

    private JsonNode fetchJson(String path) {
        HttpResponse<byte[]> response = sendRequest(path);
        int status = response.statusCode();
        JsonNode body;
        try {
            body = JsonDecoder.parseJson(response.body(), 0, response.body().length);
        } catch (LockstepException _) {
            body = NullNode.getInstance();
        }
        if (status == 200 && body.has("schema")) {
            return body;
        } else if (status == 404 && body.path("error_code").asInt() == SCHEMA_NOT_FOUND) {
            throw RecordDecoder.createError("the schema registry has no schema at %s", path);
        }
        throw new ConnectorException(
                "%s%s has answered with status=%d and no schema: %s"
                        .formatted(url, path, status, body.path("message").asText("check schema_registry_url")),
                status >= 500 || status == 429);
    }

    /** The timeout includes the response's body, unlike that of a request. */
    private HttpResponse<byte[]> sendRequest(String path) {
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(url + path));
        if (!authorization.isEmpty()) {
            request.header("Authorization", authorization);
        }
        try {
            return client.sendAsync(
                            request.build(),
                            HttpResponse.BodyHandlers.limiting(
                                    HttpResponse.BodyHandlers.ofByteArray(), MAX_RESPONSE_BYTES))
                    .get(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
        } catch (ExecutionException | TimeoutException failure) {
            throw ConnectorException.createTransient(
                    "cannot read %s%s: %s", url, path, requireNonNullElse(failure.getCause(), failure));
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw ConnectorException.createTransient("the connector was stopped");
        }
    }

    private static SSLContext createSslContext(String rootCertificates) {
        try {
            return ((JdkSslContext) SslContextBuilder.forClient()
                            .sslProvider(SslProvider.JDK)
                            .trustManager(new ByteArrayInputStream(rootCertificates.getBytes(UTF_8)))
                            .build())
                    .context();
        } catch (SSLException | IllegalArgumentException failure) {
            throw ConnectorException.createPermanent(
                    "schema_registry_sslrootcert is invalid: %s", failure.getMessage());
        }
    }
}
