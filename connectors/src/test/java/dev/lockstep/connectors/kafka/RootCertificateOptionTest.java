package dev.lockstep.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

final class RootCertificateOptionTest extends KafkaFixture {
    @Test
    void refusesACertificateThatAPlaintextProtocolWouldIgnore() {
        assertThatThrownBy(() -> execute("ALTER SOURCE $t SET (sslrootcert = '/ca.pem')"))
                .hasMessageContaining("needs security_protocol");
        assertThatThrownBy(() -> execute("""
                        CREATE SOURCE $t_other FROM kafka INTO $t WITH (bootstrap_servers = '127.0.0.1:%d', topic = events,
                            security_protocol = sasl_plaintext, user = reader, password = secret, sslrootcert = '/ca.pem')""".formatted(leader.getPort())))
                .hasMessageContaining("needs security_protocol");
    }

    @Test
    void refusesAResetOfTheProtocolThatKeepsACertificate() {
        stopSource();

        assertThatThrownBy(() -> execute("ALTER SOURCE $t RESET (security_protocol)"))
                .hasMessageContaining("needs security_protocol");
    }

    @Test
    void altersASourceThatHasKeptACertificate() {
        stopSource();

        execute("ALTER SOURCE $t SET (security_protocol = plaintext)");
        execute("ALTER SOURCE $t SET (on_error = reject)");

        waitForState("running");
    }
}
