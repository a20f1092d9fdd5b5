package dev.lockstep.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Calls one gateway with the JDK's HTTP client. In request bodies, single quotes stand for double quotes. */
record TestHttpClient(int port, Map<String, String> headers) {
    private static final HttpClient CLIENT =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private static final ObjectMapper MAPPER = new ObjectMapper();

    record Reply(int status, String body, java.net.http.HttpHeaders headers) {
        JsonNode getJson() {
            return parseJson(body);
        }

        List<JsonNode> getLines() {
            return body.lines().map(TestHttpClient::parseJson).toList();
        }

        /** Returns the status and the code of the last line's error, such as "409 sequence_gap". */
        String getError() {
            return status + " " + getLines().getLast().at("/error/code").asText();
        }
    }

    record Event(String type, String id, JsonNode data) {
        long getTimestamp() {
            return data.get("timestamp").asLong();
        }
    }

    /** A parser of server-sent events. */
    record EventStream(BufferedReader reader) implements AutoCloseable {
        /** Returns the next event, or null at the end of the stream. */
        Event readEvent() throws IOException {
            Map<String, StringBuilder> fields = new HashMap<>();
            for (String line; (line = reader.readLine()) != null; ) {
                if (line.isEmpty()) {
                    return new Event(
                            String.valueOf(fields.get("event")),
                            String.valueOf(fields.get("id")),
                            parseJson(fields.get("data").toString()));
                }
                String[] field = line.split(": ", 2);
                fields.computeIfAbsent(field[0], _ -> new StringBuilder()).append(field[1]);
            }
            return null;
        }

        Event readUntil(Predicate<Event> condition) throws IOException {
            Event event = readEvent();
            while (!condition.test(event)) {
                event = readEvent();
            }
            return event;
        }

        @Override
        public void close() throws IOException {
            reader.close();
        }
    }

    TestHttpClient(int port) {
        this(port, Map.of("authorization", encodeBasic(Gateway.SUPERUSER_NAME, TestCluster.PASSWORD)));
    }

    static String encodeBasic(String userName, String password) {
        return "Basic " + Base64.getEncoder().encodeToString((userName + ":" + password).getBytes(UTF_8));
    }

    static JsonNode parseJson(String text) {
        try {
            return MAPPER.readTree(text);
        } catch (JsonProcessingException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    static JsonNode parseQuoted(String text) {
        return parseJson(text.replace('\'', '"'));
    }

    TestHttpClient withHeader(String name, String value) {
        Map<String, String> extended = new HashMap<>(headers);
        extended.put(name, value);
        return new TestHttpClient(port, extended);
    }

    TestHttpClient withUser(String userName, String password) {
        return withHeader("authorization", encodeBasic(userName, password));
    }

    Reply get(String path) {
        return send("GET", path, "");
    }

    Reply post(String path, String... lines) {
        return send("POST", path, String.join("\n", lines).replace('\'', '"'));
    }

    Reply requestEpoch(String producerId, long firstSequence) {
        return post("/v1/producers/%s/epochs".formatted(producerId), "{'first_sequence':%d}".formatted(firstSequence));
    }

    /** Opens an epoch, and returns the path of its requests, which lacks only the sequence number. */
    String openEpoch(String producerId, long firstSequence) {
        return "/v1/transactions?producer=%s&producer_epoch=%s&sequence="
                .formatted(
                        producerId,
                        requestEpoch(producerId, firstSequence)
                                .getJson()
                                .required("producer_epoch")
                                .asText());
    }

    Reply send(String method, String path, String body) {
        HttpResponse<String> response = CLIENT.sendAsync(
                        createRequest(method, path, body), HttpResponse.BodyHandlers.ofString())
                .join();
        return new Reply(response.statusCode(), response.body(), response.headers());
    }

    EventStream subscribe(String parameters) {
        HttpResponse<InputStream> response = CLIENT.sendAsync(
                        createRequest("GET", "/v1/subscribe?" + parameters, ""),
                        HttpResponse.BodyHandlers.ofInputStream())
                .join();
        assertThat(response.statusCode()).isEqualTo(200);
        return new EventStream(new BufferedReader(new InputStreamReader(response.body(), UTF_8)));
    }

    private HttpRequest createRequest(String method, String path, String body) {
        HttpRequest.Builder builder = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path))
                .method(method, HttpRequest.BodyPublishers.ofString(body));
        headers.forEach(builder::header);
        return builder.build();
    }
}
