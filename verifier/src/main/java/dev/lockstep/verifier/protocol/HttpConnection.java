package dev.lockstep.verifier.protocol;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.ImmutableSet;
import dev.lockstep.verifier.history.Position;
import dev.lockstep.verifier.model.Digest;
import dev.lockstep.verifier.model.Selection;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import javax.net.ssl.SSLContext;

/** A pool of connections to a gateway's HTTP port. Thread-safe. */
public final class HttpConnection implements ReadConnection {
    /** The usual timeout of a request other than a submission. */
    public static final Duration READ_TIMEOUT = Duration.ofSeconds(5);

    private static final int UNAVAILABLE = 503;
    private static final Duration SUBMIT_TIMEOUT = Duration.ofSeconds(60);

    /** An error line in a reply with status 200 has no status of its own. */
    private static final ImmutableSet<String> RETRYABLE_CODES =
            ImmutableSet.of("outcome_unknown", "overloaded", "unavailable", "disk_full");

    private final HttpClient client;
    private final String baseUrl;
    private final Duration requestTimeout;
    private final Optional<String> credentials;

    HttpConnection(URI url, SSLContext sslContext, Duration requestTimeout) {
        this.requestTimeout = requestTimeout;
        this.client = HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .connectTimeout(Duration.ofSeconds(2))
                .sslContext(sslContext)
                .build();
        this.baseUrl = "%s://%s:%d".formatted(url.getScheme(), url.getHost(), url.getPort());
        this.credentials = Optional.ofNullable(url.getUserInfo());
    }

    public ProducerEpoch openEpoch(String producerId, long firstSequence) throws IOException, InterruptedException {
        JsonNode reply = exchangeJson(createRequest("/v1/producers/%s/epochs".formatted(producerId))
                .POST(HttpRequest.BodyPublishers.ofString("{\"first_sequence\":%d}".formatted(firstSequence))));
        return new ProducerEpoch(producerId, reply.required("producer_epoch").asText());
    }

    /** The request continues after the caller has stopped waiting, like one that a paused gateway still holds. */
    public CompletableFuture<SubmitReply> submitTransactions(ProducerEpoch epoch, long sequence, byte[] body) {
        return submitBody(epoch, sequence, HttpRequest.BodyPublishers.ofByteArray(body));
    }

    /** Sends the first {@code length} bytes of the body, and then breaks the connection. */
    public CompletableFuture<SubmitReply> submitTruncated(ProducerEpoch epoch, long sequence, byte[] body, int length) {
        InputStream failingStream = new InputStream() {
            @Override
            public int read() throws IOException {
                throw new IOException("the upload is truncated at length=" + length);
            }

            @Override
            public int read(byte[] buffer, int offset, int count) throws IOException {
                return read();
            }
        };
        return submitBody(
                epoch,
                sequence,
                HttpRequest.BodyPublishers.ofInputStream(
                        () -> new SequenceInputStream(new ByteArrayInputStream(body, 0, length), failingStream)));
    }

    public long getLastSequence(String producer) throws IOException, InterruptedException {
        return exchangeJson(createRequest("/v1/producers/" + producer))
                .required("last_sequence")
                .asLong();
    }

    /** Returns the status and body of a GET request. */
    public HttpResponse<String> fetchText(String path) throws IOException, InterruptedException {
        return exchange(createRequest(path));
    }

    @Override
    public ReadRequest.Result readRelations(ReadRequest request) throws IOException, InterruptedException {
        ObjectNode body = JsonText.MAPPER.createObjectNode();
        request.selections().stream().map(Selection::getQuery).forEach(body.putArray("queries")::add);
        switch (request.mode()) {
            case STRICT -> {}
            case BOUNDED ->
                body.put("min_timestamp", request.timestamp())
                        .put("max_staleness_ms", request.maxStaleness().toMillis());
            case AS_OF -> body.put("as_of", request.timestamp());
        }
        JsonNode reply = postQuery(body);
        Map<Selection, Optional<Digest>> digests = new HashMap<>();
        for (int index = 0; index < request.selections().size(); index++) {
            Selection selection = request.selections().get(index);
            Digest digest = Digest.EMPTY;
            for (JsonNode row : reply.required("results").required(index).required("rows")) {
                digest = digest.add(JsonText.parseRow(row, selection.view().columns()), 1);
            }
            digests.put(selection, Optional.of(digest));
        }
        return new ReadRequest.Result(reply.required("timestamp").asLong(), digests);
    }

    /** Returns the cursor of a strict read. minTimestamp is a number or a cursor. */
    public String fetchCursor(String minTimestamp) throws IOException, InterruptedException {
        ObjectNode body = JsonText.MAPPER.createObjectNode().put("min_timestamp", minTimestamp);
        body.putArray("queries");
        return postQuery(body).required("cursor").asText();
    }

    private JsonNode postQuery(ObjectNode body) throws IOException, InterruptedException {
        return exchangeJson(createRequest("/v1/query").POST(HttpRequest.BodyPublishers.ofString(body.toString())));
    }

    /** With {@code usesHeader}, the cursor goes into {@code Last-Event-ID}, which must override a wrong {@code after}. */
    public Feed openFeed(FeedRequest request, boolean usesHeader, Duration timeout)
            throws IOException, InterruptedException {
        StringBuilder path = new StringBuilder("/v1/subscribe?views=" + request.joinRelationNames());
        request.getOptions()
                .forEach((name, value) -> path.append('&')
                        .append(name)
                        .append('=')
                        .append(URLEncoder.encode(value, StandardCharsets.UTF_8)));
        if (!request.cursor().isEmpty()) {
            path.append("&after=").append(usesHeader ? "1" : request.cursor());
        }
        HttpRequest.Builder builder = createRequest(path.toString()).timeout(timeout);
        if (!request.cursor().isEmpty() && usesHeader) {
            builder.header("Last-Event-ID", request.cursor());
        }
        HttpResponse<InputStream> response = client.send(builder.build(), HttpResponse.BodyHandlers.ofInputStream());
        if (response.statusCode() != 200) {
            try (InputStream body = response.body()) {
                // A feed must not answer 503 either, on which EventSource would give up.
                throw JsonText.parseError(JsonText.MAPPER.readTree(body), false);
            }
        }
        return new EventStreamFeed(response.body(), request, timeout);
    }

    public static <T> T awaitReply(CompletableFuture<T> reply, Duration timeout)
            throws IOException, InterruptedException {
        try {
            return reply.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
        } catch (ExecutionException | TimeoutException failure) {
            throw new IOException(failure);
        }
    }

    @Override
    public void close() {
        client.shutdownNow();
    }

    CompletableFuture<SubmitReply> submitBody(ProducerEpoch epoch, long sequence, HttpRequest.BodyPublisher body) {
        HttpRequest request = createRequest("/v1/transactions?producer=%s&producer_epoch=%s&sequence=%d"
                        .formatted(epoch.producerId(), epoch.id(), sequence))
                .timeout(SUBMIT_TIMEOUT)
                .POST(body)
                .build();
        return client.sendAsync(request, HttpResponse.BodyHandlers.ofString())
                .thenApply(HttpConnection::parseSubmitReply);
    }

    private static SubmitReply parseSubmitReply(HttpResponse<String> response) {
        List<Position> positions = new ArrayList<>();
        try (var lines = JsonText.MAPPER.readerFor(JsonNode.class).<JsonNode>readValues(response.body())) {
            for (JsonNode line : lines.readAll()) {
                if (line.has("error")) {
                    boolean isRetryable = response.statusCode() == 200
                            ? RETRYABLE_CODES.contains(line.at("/error/code").asText())
                            : response.statusCode() == UNAVAILABLE;
                    return new SubmitReply(positions, Optional.of(JsonText.parseError(line, isRetryable)));
                }
                positions.add(new Position(
                        line.required("timestamp").asLong(),
                        line.required("index").asLong()));
            }
        } catch (IOException | IllegalArgumentException failure) {
            return new SubmitReply(
                    positions, Optional.of(new RequestException("malformed_reply", failure.toString(), false)));
        }
        return new SubmitReply(positions, Optional.empty());
    }

    private JsonNode exchangeJson(HttpRequest.Builder request) throws IOException, InterruptedException {
        HttpResponse<String> response = exchange(request);
        JsonNode reply = JsonText.MAPPER.readTree(response.body());
        if (response.statusCode() != 200) {
            throw JsonText.parseError(reply, response.statusCode() == UNAVAILABLE);
        }
        return reply;
    }

    private HttpResponse<String> exchange(HttpRequest.Builder request) throws IOException, InterruptedException {
        CompletableFuture<HttpResponse<String>> pending =
                client.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString());
        try {
            return awaitReply(pending, requestTimeout);
        } finally {
            pending.cancel(true);
        }
    }

    private HttpRequest.Builder createRequest(String path) {
        HttpRequest.Builder builder = HttpRequest.newBuilder(URI.create(baseUrl + path));
        credentials.ifPresent(text -> builder.header(
                "Authorization", "Basic " + Base64.getEncoder().encodeToString(text.getBytes(StandardCharsets.UTF_8))));
        return builder;
    }
}
