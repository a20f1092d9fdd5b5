package dev.lockstep.cli;

import static dev.lockstep.cli.Database.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.Streams;
import dev.lockstep.core.Cursor;
import dev.lockstep.testing.PostgresServer;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.AfterParameterizedClassInvocation;
import org.junit.jupiter.params.BeforeParameterizedClassInvocation;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Opens the data directory of a killed cluster of each release, which {@code write-archive.sh} wrote. */
@ParameterizedClass(name = "{0}")
@ValueSource(strings = {"0.1.0", "5d6bf181", "2bbc5462", "0.2.0"})
@Tag("fixed-ports")
@Timeout(600)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
final class ReleasedDataIT {
    private static final Pattern VIEW_DEFINITION =
            Pattern.compile("CREATE MATERIALIZED VIEW (\\w+) .*?AS (SELECT .*);");
    private static final HttpClient HTTP = HttpClient.newHttpClient();

    private static Path directory;
    private static FileChannel portLock;
    private static PostgresServer postgres;
    private static KafkaBroker broker;
    private static RunningCluster cluster;
    private static Database lockstep;

    @Parameter
    String release;

    @BeforeParameterizedClassInvocation
    static void startServers(String release, @TempDir Path temporaryDirectory) throws Exception {
        directory = temporaryDirectory;
        portLock = ReleasedArchives.lockPorts();
        ReleasedArchives.extractArchive(release + ".tar.xz", directory);
        postgres = PostgresServer.startFromCopy(directory.resolve("postgres"), 9432);
        broker = new KafkaBroker(directory.resolve("kafka"), 9433, 9434);
        cluster = ReleasedArchives.startCluster(directory.resolve("cluster"));
        lockstep = cluster.getDatabase();
    }

    @AfterParameterizedClassInvocation
    static void stopServers() throws Exception {
        postgres.close();
        broker.killProcess();
        LockstepCommand.CHECKOUT.run("cluster stop --data-directory " + directory.resolve("cluster"));
        portLock.close();
    }

    /** Connectors and views on the last minutes have advanced since, and the {@code corrected_} views were wrong. */
    @Test
    @Order(1)
    void keepsEveryRowOfTheCheckpointAndTheLogTail() throws Exception {
        List<String> changedNames = listViews().stream()
                .filter(view -> view.group(1).startsWith("corrected_")
                        || view.group(2).matches(".*now\\(\\).*(second|minute).*"))
                .map(view -> view.group(1))
                .toList();
        try (Stream<Path> listing = Files.list(directory.resolve("expected/relations"))) {
            List<Path> files = listing.filter(
                            file -> !changedNames.contains(file.getFileName().toString()))
                    .filter(file ->
                            !file.endsWith("lockstep.connectors") && !file.endsWith("lockstep.source_positions"))
                    .toList();
            assertThat(files).hasSizeGreaterThan(250);
            for (Path file : files) {
                waitUntil(() -> assertThat(normalizeRows(lockstep.queryRows("SELECT * FROM " + file.getFileName())))
                        .as("%s", file.getFileName())
                        .isEqualTo(normalizeRows(Files.readAllLines(file))));
            }
        }
    }

    @Test
    void keepsUsersAndGrants() throws Exception {
        URI url = cluster.getUrl("sql_url");
        Database desk = new Database(() -> DriverManager.getConnection(
                "jdbc:postgresql://%s:%d/lockstep".formatted(url.getHost(), url.getPort()), "desk", "desk-password"));

        assertThat(desk.queryRows("SELECT * FROM category_totals")).isNotEmpty();
        assertThatThrownBy(() -> desk.queryRows("SELECT * FROM items")).hasMessageContaining("permission denied");
    }

    @Test
    @Order(2)
    void continuesAProducersSequence() throws Exception {
        String epoch = openEpoch(3);
        assertThat(submitIncrement(epoch, 3, 1)).isEqualTo(readExpected("reply").getFirst());
        assertThat(submitIncrement(epoch, 4, 10)).contains("timestamp");
        assertThat(submitIncrement(epoch, 3, 2)).contains("sequence_conflict");
        assertThat(lockstep.queryRows("SELECT value FROM counters")).containsExactly("13");
    }

    @Test
    void resumesAFeedFromItsCursor() throws Exception {
        lockstep.execute("INSERT INTO items (id, category) VALUES (500, 'last')");
        List<String> rows = new ArrayList<>(readExpected("snapshot"));
        HttpRequest request = createRequest("/v1/subscribe?views=category_totals&after="
                        + lockstep.upgradeCursor(readExpected("cursor").getFirst()))
                .build();
        try (Stream<String> lines =
                HTTP.send(request, HttpResponse.BodyHandlers.ofLines()).body()) {
            for (Iterator<String> remaining = lines.iterator(); !rows.contains("last|1.00|1"); ) {
                for (JsonNode change : readEvent(remaining).required("changes").path("category_totals")) {
                    String row = Streams.stream(change.get("row"))
                            .map(JsonNode::asText)
                            .collect(Collectors.joining("|"));
                    assertThat(change.get("weight").asInt() == 1 ? rows.add(row) : rows.remove(row))
                            .isTrue();
                }
            }
        }
        assertThat(lockstep.queryRows("SELECT * FROM category_totals")).containsExactlyInAnyOrderElementsOf(rows);
    }

    /** Such a cursor comes from a copy of the cluster whose output has diverged. */
    @Test
    void refusesAFingerprintWithThisClustersIdAndAnotherChecksum() throws Exception {
        String storedCursor = readExpected("cursor").getFirst();
        assumeTrue(release.equals("2bbc5462"), "only this build has issued fingerprints");
        Cursor cursor = Cursor.parseText("cursor", storedCursor);
        Cursor diverged = new Cursor(cursor.timestamp(), cursor.lineageId() ^ 1);

        for (String script : List.of(
                "SET min_timestamp = '%s'; TABLE category_totals",
                "BEGIN; DECLARE feed CURSOR FOR SUBSCRIBE category_totals AFTER '%s'; FETCH 1 FROM feed")) {
            lockstep.execute(script.formatted(cursor));
            assertThatThrownBy(() -> lockstep.execute(script.formatted(diverged)))
                    .hasMessageContaining("is from another cluster or from a history that a restore has discarded");
        }
    }

    @Test
    void maintainsViewsWithTheResultsOfThisRelease() throws Exception {
        lockstep.execute("""
                UPDATE items SET price = price + id % 7, name = name || '9' WHERE id % 3 = 0;
                DELETE FROM items WHERE id % 10 = 1;
                DELETE FROM sales WHERE item_id < 100;
                UPDATE accounts SET balance = balance + account_id, branch_id = 0 WHERE account_id % 5 = 0;
                UPDATE fx_rates SET eur_rate = eur_rate * 2""");
        for (MatchResult view : listViews()) {
            waitUntil(() -> assertThat(
                            lockstep.queryRows("(TABLE %1$s EXCEPT ALL (%2$s)) UNION ALL ((%2$s) EXCEPT ALL TABLE %1$s)"
                                    .formatted(view.group(1), view.group(2))))
                    .as(view.group(1))
                    .isEmpty());
        }
    }

    @Test
    void makesEveryFilePrivate() throws Exception {
        Process search = new ProcessBuilder("find", directory.resolve("cluster").toString(), "-perm", "/077").start();

        assertThat(search.inputReader().lines()).isEmpty();
    }

    @Test
    void resumesSourcesAndSinks() throws Exception {
        Database upstream = new Database(() -> postgres.connect("postgres"));
        String slotQuery = "SELECT slot_name FROM pg_replication_slots";
        upstream.execute("UPDATE mirrored SET amount = amount + 1 WHERE id < 10");
        try (var producer = broker.createProducer(Map.of())) {
            producer.send(new ProducerRecord<>("events", """
                    {"changes":[{"op":"insert","table":"streamed","row":{"id":3}}]}""")).get();
        }
        lockstep.execute("UPDATE items SET price = 77 WHERE id = 7");

        lockstep.waitForRows("TABLE mirrored", upstream.queryRows("TABLE mirrored"));
        // The suffix is the generation of the first snapshot.
        assertThat(upstream.queryRows(slotQuery)).singleElement().asString().endsWith("_1");
        lockstep.waitForRows("TABLE streamed", List.of("1", "2", "3"));
        String totalsQuery = "SELECT category, total, item_count FROM category_totals";
        upstream.waitForRows(totalsQuery, lockstep.queryRows(totalsQuery));
    }

    /** Sorts rows and removes the scale of zeros, since the release gave 0.00 for a CASE whose result is 0. */
    private static List<String> normalizeRows(List<String> rows) {
        return rows.stream()
                .map(row -> row.replaceAll("\\b0\\.0+\\b", "0"))
                .sorted()
                .toList();
    }

    private static List<MatchResult> listViews() throws IOException {
        String definitions = Files.readString(ReleasedArchives.DIRECTORY.resolve("checkpointed.sql"))
                + Files.readString(ReleasedArchives.DIRECTORY.resolve("log-tail.sql"))
                + Files.readString(LockstepCommand.PROJECT_DIRECTORY.resolve("examples/treasury/views.sql"));
        return VIEW_DEFINITION.matcher(definitions).results().toList();
    }

    private static List<String> readExpected(String name) throws IOException {
        return Files.readAllLines(directory.resolve("expected").resolve(name));
    }

    private static JsonNode readEvent(Iterator<String> lines) throws IOException {
        StringBuilder data = new StringBuilder();
        for (String line = lines.next(); !line.isEmpty() || data.isEmpty(); line = lines.next()) {
            data.append(line.startsWith("data:") ? line.substring("data:".length()) : "");
        }
        return new ObjectMapper().readTree(data.toString());
    }

    private static String openEpoch(int firstSequence) throws Exception {
        HttpRequest request = createRequest("/v1/producers/teller/epochs")
                .POST(HttpRequest.BodyPublishers.ofString("{\"first_sequence\":%d}".formatted(firstSequence)))
                .build();
        return new ObjectMapper()
                .readTree(
                        HTTP.send(request, HttpResponse.BodyHandlers.ofString()).body())
                .required("producer_epoch")
                .asText();
    }

    private static String submitIncrement(String epoch, int sequence, int amount) throws Exception {
        String transaction = """
                {"changes":[{"op":"update","table":"counters","key":{"name":"produced"},"add":{"value":%d}}]}""".formatted(amount);
        HttpRequest request = createRequest(
                        "/v1/transactions?producer=teller&producer_epoch=%s&sequence=%d".formatted(epoch, sequence))
                .header("Content-Type", "application/json")
                .POST(HttpRequest.BodyPublishers.ofString(transaction))
                .build();
        return HTTP.send(request, HttpResponse.BodyHandlers.ofString()).body().strip();
    }

    private static HttpRequest.Builder createRequest(String path) {
        URI url = cluster.getUrl("http_url");
        String credentials =
                Base64.getEncoder().encodeToString(url.getUserInfo().getBytes(StandardCharsets.UTF_8));
        return HttpRequest.newBuilder(url.resolve(path)).header("Authorization", "Basic " + credentials);
    }
}
