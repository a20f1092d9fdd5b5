package dev.lockstep.connectors.postgres.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.plan.catalog.CatalogConnector;
import dev.lockstep.transport.tls.ClusterCertificates;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class LoginTest extends MirrorFixture {
    /** A spelling of 127.0.0.1 that is neither in the certificates nor counts as loopback. */
    private static final String REMOTE_HOST = "127.1";

    @Test
    void logsInOverTlsAndRotatesItsPasswordWithoutASnapshot(@TempDir Path directory) throws Exception {
        useOwnServer();
        createTables(KEYED_TABLE, """
                INSERT INTO $t VALUES (1, 5); CREATE PUBLICATION $t FOR TABLE $t;
                CREATE USER reader REPLICATION PASSWORD 'first upstream secret'; GRANT SELECT (id, amount) ON $t TO reader""");
        Path trusted = directory.resolve("trusted");
        Path untrusted = directory.resolve("untrusted");
        ClusterCertificates.create(trusted, List.of("127.0.0.1"));
        ClusterCertificates.create(untrusted, List.of("127.0.0.1"));
        server.crash();
        server.writeFile("server.crt", Files.readString(trusted.resolve(ClusterCertificates.CERTIFICATE_FILE)));
        server.writeFile("server.key", Files.readString(trusted.resolve(ClusterCertificates.KEY_FILE)));
        server.writeFile("postgresql.auto.conf", "ssl = on");
        server.writeFile(
                "pg_hba.conf", "hostssl all reader 127.0.0.1/32 scram-sha-256\nhost all postgres 127.0.0.1/32 trust");
        server.restart();

        createSource("%s, password = 'wrong upstream secret', sslmode = 'verify-full', sslrootcert = '%s'"
                .formatted(
                        getOptions(server.getPort(), "reader"), untrusted.resolve(ClusterCertificates.AUTHORITY_FILE)));
        waitForState("retrying", "SSL error");
        for (String mode : List.of("require", "prefer")) {
            executeLocally("ALTER SOURCE $t SET (sslmode = 'disable')");
            waitForState("failed", "no pg_hba.conf entry");
            executeLocally("ALTER SOURCE $t SET (sslmode = '%s')".formatted(mode));
            waitForState("retrying", "SSL error");
        }
        executeLocally("ALTER SOURCE $t SET (sslmode = 'verify-full')");
        executeLocally("ALTER SOURCE $t SET (sslrootcert = '%s')"
                .formatted(trusted.resolve(ClusterCertificates.AUTHORITY_FILE)));
        waitForState("failed", "password authentication failed");
        executeLocally("ALTER SOURCE $t SET (password = 'first upstream secret')");
        waitForEquality();
        List<String> slots = listSlots();
        assertThat(CLUSTER.getCatalog().findConnector(name).options())
                .containsKey(CatalogConnector.ENCRYPTED_PASSWORD)
                .asString()
                .doesNotContain("upstream secret");

        executeUpstream("ALTER USER reader PASSWORD 'second upstream secret'");
        executeLocally("ALTER SOURCE $t RETRY");
        waitForState("failed", "password authentication failed");
        executeUpstream("UPDATE $t SET amount = 6");
        Path passwordFile = Files.writeString(directory.resolve("password"), "second upstream secret\r\n");
        executeLocally("ALTER SOURCE $t SET (password_file = '%s')".formatted(passwordFile));

        waitForEquality();
        assertThat(listSlots()).isEqualTo(slots);

        executeLocally("ALTER SOURCE $t SET (sslmode = auto, host = '%s')".formatted(REMOTE_HOST));
        waitForState("retrying", "could not be verified");
        executeLocally("ALTER SOURCE $t RESET (sslrootcert)");
        waitForState("retrying", "SSL error");
    }

    @Test
    void requiresTlsBeyondLoopbackUnlessAnotherModeIsSet() throws Exception {
        createTables(KEYED_TABLE);
        createSource();
        waitForStreaming();

        executeLocally("ALTER SOURCE $t SET (host = '%s')".formatted(REMOTE_HOST));
        waitForState("retrying", "or choose another sslmode: The server does not support SSL");

        executeLocally("ALTER SOURCE $t SET (sslmode = prefer)");
        assertEqualityAtMarker(101);
    }
}
