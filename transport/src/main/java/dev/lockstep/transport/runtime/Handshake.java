package dev.lockstep.transport.runtime;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.Lane;
import dev.lockstep.transport.rpc.RecordCodec;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The mutual proof, at the start of a connection, that both ends know the cluster secret.
 *
 * <pre>
 * dialer:   hello
 * listener: hello
 * dialer:   HMAC-SHA256(secret, "dialer" | both hellos)
 * listener: HMAC-SHA256(secret, "listener" | both hellos)
 * </pre>
 *
 * Each hello has a fresh nonce, so a proof cannot be replayed. The listener proves nothing to an unauthenticated peer.
 */
final class Handshake {
    static final int MAX_FRAME_BYTES = 1_024;

    private static final int PROTOCOL_VERSION = 4;
    private static final int NONCE_BYTES = 32;
    private static final RecordCodec<Hello> CODEC = RecordCodec.of(Hello.class);
    private static final SecureRandom RANDOM = new SecureRandom();

    /** {@code processId} differs after each restart of the node at {@code address}. */
    record Hello(int protocolVersion, Address address, long processId, Lane lane, byte[] nonce) {}

    /** What a process knows about itself. */
    record Identity(Address address, long processId, HashFunction authenticator) {
        static Identity create(Address address, String secret) {
            return new Identity(address, RANDOM.nextLong(), Hashing.hmacSha256(secret.getBytes(UTF_8)));
        }
    }

    private final Identity identity;
    private final Consumer<byte[]> output;
    private boolean isDialer;
    private byte[] transcript = new byte[0];
    private @Nullable Hello peer;

    Handshake(Identity identity, Consumer<byte[]> output) {
        this.identity = identity;
        this.output = output;
    }

    void startDialing(Lane lane) {
        isDialer = true;
        sendHello(lane);
    }

    /**
     * Handles the peer's next frame. Returns the peer's hello once the peer is authenticated, and null before.
     *
     * @throws IllegalArgumentException if the frame is malformed or the proof is wrong
     */
    @Nullable
    Hello receiveFrame(byte[] frame) {
        if (peer == null) {
            receiveHello(frame);
            return null;
        }
        checkArgument(MessageDigest.isEqual(frame, computeProof(!isDialer)), "the peer has a different cluster secret");
        if (!isDialer) {
            output.accept(computeProof(false));
        }
        return peer;
    }

    private void receiveHello(byte[] frame) {
        Hello hello = CODEC.decode(frame);
        checkArgument(
                hello.protocolVersion() == PROTOCOL_VERSION,
                "protocolVersion=%s is not supported",
                hello.protocolVersion());
        peer = hello;
        transcript = Bytes.concat(transcript, frame);
        if (isDialer) {
            output.accept(computeProof(true));
        } else {
            sendHello(hello.lane());
        }
    }

    private void sendHello(Lane lane) {
        byte[] nonce = new byte[NONCE_BYTES];
        RANDOM.nextBytes(nonce);
        byte[] frame = CODEC.encode(new Hello(PROTOCOL_VERSION, identity.address(), identity.processId(), lane, nonce));
        transcript = Bytes.concat(transcript, frame);
        output.accept(frame);
    }

    private byte[] computeProof(boolean byDialer) {
        return identity.authenticator()
                .newHasher()
                .putString(byDialer ? "dialer" : "listener", UTF_8)
                .putBytes(transcript)
                .hash()
                .asBytes();
    }
}
