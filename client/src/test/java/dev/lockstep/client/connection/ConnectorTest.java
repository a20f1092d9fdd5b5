package dev.lockstep.client.connection;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetSocketAddress;
import java.util.List;
import org.junit.jupiter.api.Test;

class ConnectorTest {
    private static final InetSocketAddress FIRST = InetSocketAddress.createUnresolved("first", 1);
    private static final InetSocketAddress SECOND = InetSocketAddress.createUnresolved("second", 1);

    @Test
    void offersNoAlternativeThatHasJustFailed() {
        try (Connector connector = new Connector(List.of(FIRST, SECOND), "user", "password", null, 1)) {
            assertThat(connector.hasAlternative(SECOND)).isTrue();
            connector.recordFailure(FIRST);
            assertThat(connector.hasAlternative(SECOND)).isFalse();
            assertThat(connector.hasAlternative(FIRST)).isTrue();
        }
    }
}
