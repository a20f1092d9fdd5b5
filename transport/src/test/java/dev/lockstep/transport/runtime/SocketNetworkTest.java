package dev.lockstep.transport.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.Lane;
import dev.lockstep.transport.Network;
import dev.lockstep.transport.tls.ClusterCertificates;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class SocketNetworkTest {
    private static final String SECRET = "correct secret";

    private record Delivery(Address source, byte[] message) {}

    private record Peer(NodeEnvironment environment, BlockingQueue<Delivery> inbox) {
        Address getAddress() {
            return environment.getNetwork().getLocalAddress();
        }

        void sendMessage(Peer destination, byte[] message) {
            environment.getNetwork().sendMessage(destination.getAddress(), Lane.LIVE, message);
        }

        /** Waits until the queue is written, or dropped because the connection was refused. */
        void waitUntilQueueIsEmpty(Peer destination) throws InterruptedException {
            while (environment.getNetwork().getQueuedBytes(destination.getAddress(), Lane.LIVE) > 0) {
                Thread.sleep(5);
            }
        }
    }

    private final List<NodeEnvironment> environments = new ArrayList<>();
    private final Queue<Throwable> violations = new ConcurrentLinkedQueue<>();

    @TempDir
    Path directory;

    @AfterEach
    void closeEnvironments() throws IOException {
        for (NodeEnvironment environment : environments) {
            environment.close();
        }
        assertThat(violations).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deliversMessagesOfAllSizesInOrderInBothDirections(boolean useTls) throws Exception {
        ClusterCertificates certificates = useTls ? ClusterCertificates.create(directory, List.of()) : null;
        Peer first = startPeer(0, SECRET, certificates);
        Peer second = startPeer(0, SECRET, certificates);
        Random random = new Random(1);
        List<byte[]> messages = IntStream.of(0, 1, 3, 262_137, 262_140, 0, 262_144, 5, 9_000_001, 7, 0)
                .mapToObj(byte[]::new)
                .toList();
        messages.forEach(random::nextBytes);

        messages.forEach(message -> first.sendMessage(second, message));
        messages.forEach(message -> second.sendMessage(first, message));

        for (byte[] expected : messages) {
            Delivery delivery = second.inbox().take();
            assertThat(delivery.source()).isEqualTo(first.getAddress());
            assertThat(delivery.message()).isEqualTo(expected);
            assertThat(first.inbox().take().message()).isEqualTo(expected);
        }
    }

    @Test
    void refusesPeerWithAnotherSecret() throws Exception {
        assertRefusesOnly(startPeer(0, "wrong secret", null), startPeer(0, SECRET, null), startPeer(0, SECRET, null));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesPeerWithoutTheClusterCertificate(boolean hasOtherCertificate) throws Exception {
        ClusterCertificates cluster = ClusterCertificates.create(directory.resolve("cluster"), List.of());
        ClusterCertificates other =
                hasOtherCertificate ? ClusterCertificates.create(directory.resolve("other"), List.of()) : null;

        assertRefusesOnly(startPeer(0, SECRET, other), startPeer(0, SECRET, cluster), startPeer(0, SECRET, cluster));
    }

    @Test
    void closesConnectionsWithOversizedOrMalformedFramesAndKeepsServing() throws Exception {
        Peer server = startPeer(0, SECRET, null);
        Random random = new Random(2);
        for (int length : new int[] {-1, Integer.MAX_VALUE, Handshake.MAX_FRAME_BYTES + 1, 0, 1, 17, 64, 500}) {
            byte[] payload = new byte[Math.clamp(length, 0, 500)];
            random.nextBytes(payload);
            assertThat(readResponse(server, Bytes.concat(Ints.toByteArray(length), payload)))
                    .isEmpty();
        }

        startPeer(0, SECRET, null).sendMessage(server, new byte[] {1});

        assertThat(server.inbox().take().message()).containsExactly(1);
    }

    @Test
    void reconnectsToRestartedPeer() throws Exception {
        Peer sender = startPeer(0, SECRET, null);
        Peer receiver = startPeer(0, SECRET, null);
        sender.sendMessage(receiver, new byte[] {1});
        receiver.inbox().take();
        receiver.environment().close();

        Peer restarted = startPeer(receiver.getAddress().port(), SECRET, null);
        Delivery delivery = null;
        while (delivery == null) {
            sender.sendMessage(restarted, new byte[] {2});
            delivery = restarted.inbox().poll(20, TimeUnit.MILLISECONDS);
        }

        assertThat(delivery.message()).containsExactly(2);
    }

    @Test
    void boundsTheQueueOfAPeerThatDoesNotRead() throws Exception {
        Network network = startPeer(0, SECRET, null).environment().getNetwork();
        try (ServerSocket silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            Address address = new Address("127.0.0.1", silent.getLocalPort());
            byte[] message = new byte[1 << 20];

            IntStream.range(0, 100).forEach(_ -> network.sendMessage(address, Lane.BULK, message));

            assertThat(network.getQueuedBytes(address, Lane.BULK))
                    .isBetween((long) Network.MAX_QUEUED_BYTES, 33L << 20);
            assertThat(network.getQueuedBytes(address, Lane.LIVE)).isZero();
        }
    }

    @Test
    void deliversToANodeWithAnotherAddressOnlyThroughAnAlias() throws Exception {
        Peer server = startPeer(0, SECRET, null);
        Network network = startPeer(0, SECRET, null).environment().getNetwork();
        Address otherAddress = new Address("localhost", server.getAddress().port());

        network.sendMessage(otherAddress, Lane.LIVE, new byte[] {1});
        while (network.getQueuedBytes(otherAddress, Lane.LIVE) > 0) {
            Thread.sleep(5);
        }
        network.setAliases(Set.of(otherAddress));
        while (server.inbox().isEmpty()) {
            // The refused connection may still be dropping its queue.
            network.sendMessage(otherAddress, Lane.LIVE, new byte[] {2});
            Thread.sleep(5);
        }

        assertThat(server.inbox().take().message()).containsExactly(2);
    }

    @Test
    void requiresTlsToListenBeyondLoopback() {
        NodeOptions options = new NodeOptions(new Address("127.0.0.1", 0), "0.0.0.0", null, SECRET, null, false);

        assertThatThrownBy(() -> NodeEnvironment.start(options, new SimpleMeterRegistry(), violations::add))
                .hasMessageContaining("host=0.0.0.0 is beyond loopback");
    }

    private static void assertRefusesOnly(Peer outsider, Peer member, Peer server) throws InterruptedException {
        outsider.sendMessage(server, new byte[] {1});
        outsider.waitUntilQueueIsEmpty(server);
        server.sendMessage(outsider, new byte[] {1});
        server.waitUntilQueueIsEmpty(outsider);
        member.sendMessage(server, new byte[] {2});

        assertThat(server.inbox().take().source()).isEqualTo(member.getAddress());
        assertThat(server.inbox()).isEmpty();
        assertThat(outsider.inbox()).isEmpty();
    }

    /** Returns what the server sends before it closes or resets the connection. */
    private static byte[] readResponse(Peer server, byte[] request) throws IOException {
        try (Socket socket =
                new Socket(InetAddress.getLoopbackAddress(), server.getAddress().port())) {
            socket.getOutputStream().write(request);
            try {
                return socket.getInputStream().readAllBytes();
            } catch (SocketException _) {
                return new byte[0];
            }
        }
    }

    private Peer startPeer(int port, String secret, @Nullable ClusterCertificates certificates) throws IOException {
        NodeOptions options =
                new NodeOptions(new Address("127.0.0.1", port), "127.0.0.1", null, secret, certificates, false);
        NodeEnvironment environment = NodeEnvironment.start(options, new SimpleMeterRegistry(), violations::add);
        environments.add(environment);
        BlockingQueue<Delivery> inbox = new LinkedBlockingQueue<>();
        environment.getNetwork().setReceiver((source, message) -> inbox.add(new Delivery(source, message)));
        return new Peer(environment, inbox);
    }
}
