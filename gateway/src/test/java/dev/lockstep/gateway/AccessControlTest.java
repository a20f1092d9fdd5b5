package dev.lockstep.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.client.ClientConfiguration;
import dev.lockstep.client.LockstepClient;
import dev.lockstep.client.Producer;
import dev.lockstep.client.Subscription;
import dev.lockstep.client.SubscriptionRequest;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.gateway.access.Principal;
import dev.lockstep.gateway.access.Tokens;
import dev.lockstep.gateway.server.GatewayServer;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogUser;
import dev.lockstep.plan.catalog.SecretCipher;
import dev.lockstep.transport.tls.ClusterCertificates;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class AccessControlTest {
    private final TestCluster cluster = TestCluster.getShared();
    private final String table = cluster.createAccounts();
    private final String view = table + "_total";
    private final String user = TestCluster.createName("user");
    private final TestHttpClient administrator = cluster.createHttpClient(1);
    private final TestHttpClient http = administrator.withUser(user, "secret");
    private final int clientPort = cluster.servers.get(1).getClientPort();
    private final String insert =
            "{'changes':[{'op':'insert','table':'%s','row':{'id':1,'balance':1}}]}".formatted(table);
    private final String query = "{'queries':['SELECT * FROM %s']}".formatted(view);

    @BeforeEach
    void createUser() {
        execute("CREATE USER %1$s PASSWORD 'secret'");
    }

    private void execute(String sql) {
        cluster.administrator.execute(sql.formatted(user, table, view));
    }

    private static void assertFailsWith(ErrorCode code, Runnable action) {
        assertThatThrownBy(action::run)
                .extracting(failure -> LockstepException.from(failure).getCode())
                .isEqualTo(code);
    }

    private TestHttpClient createTokenClient(String request) {
        return http.withHeader(
                "authorization",
                "Bearer "
                        + http.post("/v1/tokens", request)
                                .getJson()
                                .get("token")
                                .asText());
    }

    @Test
    void refusesMissingAndWrongCredentialsOnBothPorts() {
        for (TestHttpClient intruder : List.of(
                new TestHttpClient(http.port(), Map.of()),
                http.withUser(user, "wrong"),
                http.withUser("nobody", "secret"),
                http.withHeader("authorization", "Basic !"),
                http.withHeader("authorization", "Bearer a.b"))) {
            assertThat(List.of(
                            intruder.post("/v1/query", query),
                            intruder.post("/v1/sql", "{}"),
                            intruder.post("/v1/transactions", insert),
                            intruder.post("/v1/tokens", "{}"),
                            intruder.get("/v1/subscribe?views=" + view),
                            intruder.get("/v1/producers/a"),
                            intruder.get("/v1/status"),
                            intruder.get("/metrics")))
                    .allMatch(reply -> reply.getError().equals("401 authentication_failed"));
            assertThat(intruder.get("/health").status()).isEqualTo(200);
        }
        for (String userName : List.of(user, "nobody")) {
            try (LockstepClient client = TestCluster.connect(userName, "wrong", clientPort)) {
                assertFailsWith(ErrorCode.AUTHENTICATION_FAILED, () -> client.query("SELECT 1"));
            }
        }
    }

    @Test
    void requiresGrantsOverHttp() {
        assertThat(List.of(
                        http.post("/v1/query", query),
                        http.post("/v1/transactions", insert),
                        http.get("/v1/subscribe?views=" + view)))
                .allMatch(reply -> reply.getError().equals("403 permission_denied"));
        assertThat(http.get("/v1/status").getJson().get("views")).isEmpty();

        execute("GRANT READ ON %3$s TO %1$s; GRANT WRITE ON %2$s TO %1$s");

        assertThat(http.post(http.openEpoch(table, 1) + 1, insert).status()).isEqualTo(200);
        assertThat(http.post("/v1/query", query).status()).isEqualTo(200);
        assertThat(administrator
                        .get("/v1/producers/" + table)
                        .getJson()
                        .get("last_sequence")
                        .asInt())
                .as("producer ids belong to a user")
                .isZero();
    }

    @Test
    void endsProducersAndFeedsWhenTheirGrantIsRevoked() {
        execute("GRANT READ ON %3$s TO %1$s; GRANT WRITE ON %2$s TO %1$s");
        try (LockstepClient client = TestCluster.connect(user, "secret", clientPort)) {
            TableDefinition definition = client.getTable(table);
            Producer producer = client.createProducer(table);
            producer.beginTransaction().delete(definition).set("id", 1).commit().join();
            Subscription subscription = client.subscribe(SubscriptionRequest.of(view), _ -> {});
            TestCluster.waitUntil(() -> subscription.getCursor() != null);

            execute("REVOKE READ ON %3$s FROM %1$s; REVOKE WRITE ON %2$s FROM %1$s");

            assertFailsWith(ErrorCode.PERMISSION_DENIED, subscription.getCompletion()::join);
            assertFailsWith(ErrorCode.PERMISSION_DENIED, () -> client.query("SELECT * FROM " + view));
            assertFailsWith(
                    ErrorCode.PERMISSION_DENIED,
                    () -> producer.beginTransaction()
                            .delete(definition)
                            .set("id", 1)
                            .commit()
                            .join());
        }
    }

    @Test
    void limitsATokenToItsScopeAndRevokesItWithThePassword() throws IOException {
        execute("GRANT ADMIN ON ALL TABLES TO %1$s");
        String token = http.post("/v1/tokens", "{'views':['%s']}".formatted(view))
                .getJson()
                .get("token")
                .asText();
        TestHttpClient dashboard = http.withHeader("authorization", "Bearer " + token);

        assertThat(List.of(
                        dashboard.post("/v1/query", query),
                        dashboard.get("/v1/subscribe?views=other"),
                        createTokenClient("{'scope':'read'}").post("/v1/transactions", insert),
                        createTokenClient("{'scope':'all'}").post("/v1/tokens", "{}")))
                .allMatch(reply -> reply.getError().equals("403 permission_denied"));
        try (var stream = new TestHttpClient(cluster.servers.getFirst().getHttpPort(), Map.of())
                .subscribe("views=" + view + "&access_token=" + token)) {
            assertThat(stream.readEvent().data().has("snapshot")).isTrue();

            execute("ALTER USER %1$s PASSWORD 'changed'");

            assertThat(stream.readUntil(event -> event.type().equals("error"))
                            .data()
                            .at("/error/code")
                            .asText())
                    .isEqualTo("authentication_failed");
        }
    }

    @Test
    void refusesExpiredAndAlteredTokens() {
        Catalog catalog = cluster.gateways.getFirst().getCachedCatalog();
        CatalogUser owner = catalog.findUser(user);
        String[] token = Tokens.createToken(owner, Principal.Scope.READ, List.of(), 2000, SecretCipher.EPHEMERAL)
                .split("\\.");
        String[] wider = Tokens.createToken(owner, Principal.Scope.ALL, List.of(), 2000, SecretCipher.EPHEMERAL)
                .split("\\.");

        assertThat(Tokens.verifyToken(token[0] + "." + token[1], catalog, 1999, SecretCipher.EPHEMERAL))
                .extracting(
                        Principal::userName,
                        Principal::scope,
                        Principal::viewNames,
                        caller -> caller.token().expiryMillis())
                .containsExactly(user, Principal.Scope.READ, List.of(), 2000L);
        assertFailsWith(
                ErrorCode.AUTHENTICATION_FAILED,
                () -> Tokens.verifyToken(token[0] + "." + token[1], catalog, 2000, SecretCipher.EPHEMERAL));
        assertFailsWith(
                ErrorCode.AUTHENTICATION_FAILED,
                () -> Tokens.verifyToken(wider[0] + "." + token[1], catalog, 1999, SecretCipher.EPHEMERAL));
        assertFailsWith(
                ErrorCode.AUTHENTICATION_FAILED,
                () -> Tokens.verifyToken(
                        token[0] + "." + token[1], catalog, 1999, new SecretCipher("that of a restored copy")));
    }

    @Test
    void servesOnlyAllowedOrigins() {
        TestHttpClient allowed = administrator.withHeader("origin", TestCluster.ALLOWED_ORIGIN);

        assertThat(administrator
                        .withHeader("origin", "https://other.example")
                        .post("/v1/transactions", insert)
                        .getError())
                .isEqualTo("403 permission_denied");
        assertThat(allowed.send("OPTIONS", "/v1/query", "")
                        .headers()
                        .firstValue("access-control-allow-headers")
                        .orElseThrow())
                .contains("authorization");
        assertThat(allowed.post("/v1/query", query).headers().firstValue("access-control-allow-origin"))
                .hasValue(TestCluster.ALLOWED_ORIGIN);
    }

    @Test
    void servesTlsOnlyToClientsThatTrustTheCertificate(@TempDir Path directory) throws IOException {
        SslContext sslContext = ClusterCertificates.create(directory.resolve("own"), List.of("127.0.0.1"))
                .createPublicServerContext();
        ClusterCertificates.create(directory.resolve("other"), List.of("127.0.0.1"));
        try (GatewayServer server = TestCluster.startServer(cluster.gateways.getFirst(), sslContext, 100)) {
            String url = "lockstep%s://" + user + ":secret@127.0.0.1:" + server.getClientPort() + "?ca=" + directory
                    + "/%s/ca.pem";
            try (LockstepClient trusting = LockstepClient.connect(url.formatted("s", "own"));
                    LockstepClient distrusting = LockstepClient.connect(url.formatted("s", "other"));
                    LockstepClient plain = LockstepClient.connect(ClientConfiguration.fromUrl(url.formatted("", "own"))
                            .withRequestTimeout(Duration.ofMillis(300)))) {
                assertThat(trusting.query("SELECT 1").getValue(0, 0)).isEqualTo(1L);
                assertFailsWith(ErrorCode.AUTHENTICATION_FAILED, () -> distrusting.query("SELECT 1"));
                assertFailsWith(ErrorCode.TIMEOUT, () -> plain.query("SELECT 1"));
            }
            var trust = (JdkSslContext) SslContextBuilder.forClient()
                    .sslProvider(SslProvider.JDK)
                    .trustManager(directory.resolve("own/ca.pem").toFile())
                    .build();
            try (HttpClient https =
                    HttpClient.newBuilder().sslContext(trust.context()).build()) {
                HttpRequest request = HttpRequest.newBuilder(
                                URI.create("https://127.0.0.1:" + server.getHttpPort() + "/v1/status"))
                        .header("authorization", TestHttpClient.encodeBasic(user, "secret"))
                        .build();
                assertThat(https.sendAsync(request, HttpResponse.BodyHandlers.ofString())
                                .join()
                                .body())
                        .contains("\"nodes\"");
            }
            assertThatThrownBy(() -> new TestHttpClient(server.getHttpPort()).get("/health"))
                    .hasCauseInstanceOf(IOException.class);
        }
    }
}
