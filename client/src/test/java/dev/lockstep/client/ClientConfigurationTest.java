package dev.lockstep.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class ClientConfigurationTest {
    @Test
    void parsesGatewaysCredentialsAndTheCertificateFile() {
        ClientConfiguration configuration =
                ClientConfiguration.fromUrl("locksteps://desk:p%40ss+word@gateway-a:7402,[::1]:7403?ca=/etc/ca.pem");

        assertThat(configuration.gateways())
                .extracting(InetSocketAddress::getPort)
                .containsExactly(7402, 7403);
        assertThat(configuration.password()).isEqualTo("p@ss+word");
        assertThat(configuration.isTls()).isTrue();
        assertThat(configuration.trustedCertificateFile()).isEqualTo(Path.of("/etc/ca.pem"));
        assertThat(configuration.toString()).doesNotContain("word");
    }

    @Test
    void acceptsAnUnderscoreInAHostName() {
        assertThat(ClientConfiguration.fromUrl("lockstep://desk:secret@shop_gateway_1:7402")
                        .gateways())
                .containsExactly(InetSocketAddress.createUnresolved("shop_gateway_1", 7402));
    }

    @Test
    void refusesAMalformedUrlWithoutRepeatingItsPassword() {
        assertThatThrownBy(() -> ClientConfiguration.fromUrl("http://desk:secret@host:1"))
                .hasMessageContaining("lockstep[s]://")
                .hasMessageNotContaining("secret");
        assertThatThrownBy(() -> ClientConfiguration.fromUrl("lockstep://desk:secret@host"))
                .hasMessageContaining("gateway=host");
    }
}
