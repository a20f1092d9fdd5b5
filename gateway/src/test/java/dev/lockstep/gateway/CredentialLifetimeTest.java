package dev.lockstep.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.gateway.access.Principal;
import dev.lockstep.gateway.access.Tokens;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogUser;
import dev.lockstep.plan.catalog.SecretCipher;
import dev.lockstep.query.Snapshot;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No request and no token outlives the credentials that it rests on. */
@Timeout(120)
class CredentialLifetimeTest {
    private static final String QUERY = "{'queries':['SELECT 1']}";

    /** The verifier of the password "secret", as a provisioning script would store it. */
    private static final String VERIFIER =
            "SCRAM-SHA-256$4096:MDEyMzQ1Njc4OWFiY2RlZg==$bpSY5Ze9NUH+I35LC3gVq+DpBfK46iXBxvhAKqVu9pE=:VpYlBuxyzeCI1KnctrefdljpB1mk3Gp7sBI/t11+NkQ=";

    private final TestCluster cluster = TestCluster.getShared();
    private final Gateway gateway = cluster.gateways.getFirst();
    private final String name = cluster.createAccounts();
    private final TestHttpClient http = cluster.createHttpClient(0).withUser(name, "secret");

    @BeforeEach
    void createUser() {
        runStatements("CREATE USER $user PASSWORD '$verifier'; GRANT ALL ON $user TO $user");
    }

    private void runStatements(String statements) {
        cluster.administrator.execute(statements.replace("$verifier", VERIFIER).replace("$user", name));
    }

    private String createToken() {
        return http.post("/v1/tokens", "{'scope':'all'}").getJson().get("token").asText();
    }

    private TestHttpClient createBearer(String token) {
        return http.withHeader("authorization", "Bearer " + token);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {
                "/v1/tokens | {'scope':'all'} | ALTER USER $user PASSWORD 'other'",
                "/v1/query | {'queries':['SELECT 1']} | ALTER USER $user PASSWORD 'other'",
                "/v1/sql | {'sql':'SELECT 1'} | DROP USER $user; CREATE USER $user PASSWORD '$verifier'",
                "/v1/transactions | {'changes':[]} | ALTER USER $user PASSWORD 'other'"
            })
    void refusesABodyThatArrivesAfterTheCredentialsHaveEnded(String path, String body, String statements)
            throws IOException {
        try (HttpSocket connection = new HttpSocket(http)) {
            connection.sendHead(path, body.length(), "expect: 100-continue", "connection: close");
            connection.readUntil("100 Continue\r\n\r\n");
            runStatements(statements);

            connection.sendText(body);

            assertThat(connection.readRemaining()).startsWith("HTTP/1.1 401");
        }
    }

    @Test
    void endsAnOpenUploadWhoseTokenIsRevoked() throws IOException {
        TestHttpClient bearer = createBearer(createToken());
        String line = "{'changes':[]}\n";
        try (HttpSocket upload = new HttpSocket(bearer)) {
            upload.sendHead("/v1/transactions", 2 * line.length(), "connection: close");
            upload.sendText(line);
            upload.readUntil("timestamp");
            bearer.post("/v1/tokens/revoke");

            upload.sendText(line);

            assertThat(upload.readRemaining()).contains("authentication_failed").doesNotContain("timestamp");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER USER $user PASSWORD '$verifier'",
                "ALTER USER $user PASSWORD 'other'; ALTER USER $user PASSWORD '$verifier'",
                "DROP USER $user; CREATE USER $user PASSWORD '$verifier'"
            })
    void keepsATokenRevokedWhenItsVerifierReturns(String statements) {
        TestHttpClient bearer = createBearer(createToken());
        assertThat(bearer.post("/v1/tokens/revoke").status()).isEqualTo(200);

        runStatements(statements);

        assertThat(bearer.post("/v1/query", QUERY).status()).isEqualTo(401);
        assertThat(createBearer(createToken()).post("/v1/query", QUERY).status())
                .isEqualTo(200);
    }

    @Test
    void forgetsARevokedTokenOnlyOnceTheClustersTimestampHasPassedItsExpiry() {
        Catalog catalog = gateway.getCachedCatalog();
        // By this gateway's clock, each token has long expired.
        for (long expiryMillis : List.of(2000L, 3000L)) {
            catalog = revokeToken(catalog, expiryMillis, 1000);
        }
        assertThat(catalog.findUser(name).revokedTokens()).hasSize(2);

        assertThat(revokeToken(catalog, 4000, 2000).findUser(name).revokedTokens())
                .map(CatalogUser.RevokedToken::expiryMillis)
                .containsExactly(3000L, 4000L);
    }

    private Catalog revokeToken(Catalog catalog, long expiryMillis, long timestamp) {
        String token = Tokens.createToken(
                catalog.findUser(name), Principal.Scope.READ, List.of(), expiryMillis, SecretCipher.EPHEMERAL);
        return Tokens.revokeToken(
                Tokens.verifyToken(token, catalog, timestamp, SecretCipher.EPHEMERAL),
                new Snapshot(timestamp, catalog));
    }

    @Test
    void createsDistinctTokensForEqualRequests() {
        CatalogUser user = gateway.fetchStrictSnapshot().join().catalog().findUser(name);

        assertThat(Tokens.createToken(user, Principal.Scope.READ, List.of(), 2000, SecretCipher.EPHEMERAL))
                .isNotEqualTo(Tokens.createToken(user, Principal.Scope.READ, List.of(), 2000, SecretCipher.EPHEMERAL));
    }

    @Test
    void deliversNoRowThatIsCommittedAfterTheRevocationOfAFeedsToken() throws IOException {
        runStatements(
                "CREATE MATERIALIZED VIEW $user_notes AS SELECT note FROM $user; GRANT READ ON $user_notes TO $user");
        String token = createToken();
        TestHttpClient bearer = createBearer(token);
        try (HttpSocket feed = new HttpSocket(bearer)) {
            feed.sendText(
                    "GET /v1/subscribe?views=%s_notes HTTP/1.1\r\nhost: localhost\r\nauthorization: Bearer %s\r\n\r\n"
                            .formatted(name, token));
            feed.readUntil("snapshot");
            bearer.post("/v1/tokens/revoke");
            runStatements("INSERT INTO $user VALUES (1, 1, 'confidential')");

            assertThat(feed.readRemaining()).contains("authentication_failed").doesNotContain("confidential");
        }
    }
}
