package dev.lockstep.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.connectors.runtime.ConnectorContext;
import dev.lockstep.plan.catalog.CatalogConnector;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class RootCertificateOptionTest extends KafkaFixture {
    @Test
    void refusesACertificateThatAPlaintextProtocolWouldIgnore() {
        assertThatThrownBy(
                        () -> execute("ALTER SOURCE $t SET (security_protocol = plaintext, sslrootcert = '/ca.pem')"))
                .hasMessageContaining("needs security_protocol");
        assertThatThrownBy(() -> execute("""
                        CREATE SOURCE $t_other FROM kafka INTO $t WITH (bootstrap_servers = '127.0.0.1:%d', topic = events,
                            security_protocol = sasl_plaintext, user = reader, password = secret, sslrootcert = '/ca.pem')""".formatted(leader.getPort())))
                .hasMessageContaining("needs security_protocol");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            localhost:1, 127.0.0.2:1,[::1]:1 | auto      | ''      | plaintext
            localhost:1                     | auto      | /ca.pem | ssl
            localhost:1,kafka.example:1     | auto      | ''      | ssl
            kafka.example:1                 | plaintext | ''      | plaintext""")
    void usesTlsByDefaultBeyondLoopback(String servers, String protocol, String certificate, String expectedProtocol) {
        CatalogConnector source = CLUSTER.getCatalog().findConnector(name);
        assertThat(source.options()).containsEntry("security_protocol", "auto");
        ConnectorContext context = new ConnectorContext(
                CLUSTER.getAccess(),
                source.withOptions(Map.of(
                        "bootstrap_servers", servers, "security_protocol", protocol, "sslrootcert", certificate)),
                new ConnectorContext.Status(ConnectorContext.State.STARTING, null, null, 0));
        assertThat(KafkaSettings.resolveProtocol(context)).isEqualTo(expectedProtocol);
    }

    @Test
    void altersASourceThatHasKeptACertificate() {
        stopSource();

        execute("ALTER SOURCE $t SET (security_protocol = plaintext)");
        execute("ALTER SOURCE $t SET (on_error = reject)");

        waitForState("running");
    }
}
