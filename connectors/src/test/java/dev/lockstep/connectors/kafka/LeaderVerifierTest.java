package dev.lockstep.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableMap;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

final class LeaderVerifierTest {
    /** A timeout in each call would take hours. */
    @Test
    @Timeout(60)
    void waitsOnlyOnceForAFollowerThatDoesNotAnswer() throws Exception {
        try (ServerSocket follower = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
                BrokerClient client =
                        new BrokerClient(Map.of("bootstrap.servers", "127.0.0.1:" + follower.getLocalPort()))) {
            TopicMetadata.Description topic = new TopicMetadata.Description(
                    ImmutableMap.of(FakeBroker.TOPIC, Uuid.randomUuid()),
                    Map.of(),
                    Set.of(new Node(1, "127.0.0.1", follower.getLocalPort())));
            LeaderVerifier verifier = new LeaderVerifier(client);

            for (int index = 0; index < 1000; index++) {
                assertThat(verifier.confirmEpochs(topic, Map.of())).isFalse();
            }
        }
    }
}
