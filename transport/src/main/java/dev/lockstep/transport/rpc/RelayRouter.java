package dev.lockstep.transport.rpc;

import dev.lockstep.transport.Address;
import dev.lockstep.transport.Environment;
import dev.lockstep.transport.Lane;
import dev.lockstep.transport.Network;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends the messages between two nodes through a third while their own link is cut, in one direction or both.
 *
 * <p>One end {@linkplain #checkLinks probes} its peers. A peer that answers only through another is alive behind a cut link. The
 * prober then binds both ends to that relay, and renews the binding until the peer answers directly. A relayed message keeps its
 * source and its lane, and takes one extra hop at most, so to a protocol the relay is part of the network.
 */
final class RelayRouter {
    private static final Logger LOGGER = LoggerFactory.getLogger(RelayRouter.class);

    /** The first byte of a {@link Frame}; those of {@link Messenger} are lower. */
    private static final byte FRAME_KIND = 3;

    private static final RecordCodec<Frame> CODEC = RecordCodec.of(Frame.class);
    private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);
    private static final Duration BINDING_TIMEOUT = Duration.ofSeconds(5);

    /** A relay that has missed one check may be replaced. */
    private static final long RELAY_TIMEOUT_MILLIS = 1_500;

    /** Leaves most of each queue to the relay's own messages. */
    private static final long MAX_RELAY_QUEUED_BYTES = Network.MAX_QUEUED_BYTES / 4;

    enum Purpose {
        MESSAGE,
        PROBE,
        PROBE_RESPONSE,
        BIND,
        UNBIND
    }

    /**
     * @param remoteEnd the destination in a frame to the relay, and the source in a frame from it; null without a relay
     * @param probedAddress the address that a probe was sent to, which may be an alias of the node that answers
     */
    record Frame(
            Purpose purpose,
            @Nullable Address remoteEnd,
            boolean isForRelay,
            Lane lane,
            @Nullable Address probedAddress,
            byte[] message) {}

    private record Binding(Address relay, long renewalMillis) {}

    private final Environment environment;
    private final Network.Receiver receiver;
    private final Map<Address, Binding> bindings = new ConcurrentHashMap<>();

    /** For each peer, the time of the first direct probe since its last direct answer. */
    private final Map<Address, Long> silenceStartMillis = new HashMap<>();

    private List<Address> peers = List.of();
    private boolean isCheckScheduled;
    private boolean isCheckRequested;

    RelayRouter(Environment environment, Network.Receiver receiver) {
        this.environment = environment;
        this.receiver = receiver;
    }

    /** Thread-safe. */
    void sendMessage(Address destination, Lane lane, byte[] message) {
        Binding binding = bindings.get(destination);
        if (binding == null) {
            environment.getNetwork().sendMessage(destination, lane, message);
        } else {
            sendFrame(binding.relay, new Frame(Purpose.MESSAGE, destination, true, lane, null, message));
        }
    }

    void receiveMessage(Address sender, byte[] message) {
        if (message.length == 0 || message[0] != FRAME_KIND) {
            receiver.receiveMessage(sender, message);
            return;
        }
        Frame frame = Messenger.decodeBody(CODEC, sender, ByteBuffer.wrap(message, 1, message.length - 1));
        if (frame == null) {
            return;
        }
        if (frame.remoteEnd == null) {
            handleFrame(sender, null, frame);
        } else if (!frame.isForRelay) {
            handleFrame(frame.remoteEnd, sender, frame);
        } else if (environment.getNetwork().getQueuedBytes(frame.remoteEnd, frame.lane) < MAX_RELAY_QUEUED_BYTES) {
            sendFrame(
                    frame.remoteEnd,
                    new Frame(frame.purpose, sender, false, frame.lane, frame.probedAddress, frame.message));
        }
    }

    /** See {@link Messenger#checkLinks}. */
    void checkLinks(List<Address> newPeers) {
        peers = newPeers;
        isCheckRequested = true;
        if (!isCheckScheduled) {
            probePeers();
        }
    }

    private void probePeers() {
        isCheckScheduled = isCheckRequested || peers.stream().anyMatch(bindings::containsKey);
        isCheckRequested = false;
        if (!isCheckScheduled) {
            silenceStartMillis.clear();
            return;
        }
        for (Address peer : peers) {
            sendControl(Purpose.PROBE, peer, null, peer);
            if (isSilent(peer)) {
                peers.stream()
                        .filter(relay -> !isSilent(relay))
                        .forEach(relay -> sendControl(Purpose.PROBE, peer, relay, peer));
            }
            silenceStartMillis.putIfAbsent(peer, getNowMillis());
        }
        environment.getScheduler().schedule(CHECK_INTERVAL, this::probePeers);
    }

    private boolean isSilent(Address peer) {
        Long startMillis = silenceStartMillis.get(peer);
        return startMillis != null && getNowMillis() - startMillis >= CHECK_INTERVAL.toMillis() / 2;
    }

    private void handleFrame(Address source, @Nullable Address relay, Frame frame) {
        switch (frame.purpose) {
            case MESSAGE -> receiver.receiveMessage(source, frame.message);
            case PROBE -> sendControl(Purpose.PROBE_RESPONSE, source, relay, frame.probedAddress);
            case PROBE_RESPONSE ->
                handleProbeResponse(frame.probedAddress == null ? source : frame.probedAddress, relay);
            case BIND -> setRelay(source, relay);
            case UNBIND -> setRelay(source, null);
        }
    }

    private void handleProbeResponse(Address peer, @Nullable Address relay) {
        Binding binding = bindings.get(peer);
        if (relay == null) {
            silenceStartMillis.remove(peer);
            if (binding != null) {
                LOGGER.info("The link to peer={} works again", peer);
                setRelay(peer, null);
                sendControl(Purpose.UNBIND, peer, null, null);
            }
            return;
        }
        boolean isRenewal = binding != null && binding.relay.equals(relay);
        boolean needsRelay = binding == null || getNowMillis() - binding.renewalMillis > RELAY_TIMEOUT_MILLIS;
        if (isSilent(peer) && (isRenewal || needsRelay)) {
            if (!isRenewal) {
                LOGGER.warn("The link to peer={} is cut; sending its messages through relay={}", peer, relay);
            }
            setRelay(peer, relay);
            sendControl(Purpose.BIND, peer, relay, null);
        }
    }

    private void setRelay(Address peer, @Nullable Address relay) {
        if (relay == null) {
            bindings.remove(peer);
            return;
        }
        Binding binding = new Binding(relay, getNowMillis());
        bindings.put(peer, binding);
        environment.getScheduler().schedule(BINDING_TIMEOUT, () -> bindings.remove(peer, binding));
    }

    private void sendControl(
            Purpose purpose, Address destination, @Nullable Address relay, @Nullable Address probedAddress) {
        sendFrame(
                relay == null ? destination : relay,
                new Frame(
                        purpose,
                        relay == null ? null : destination,
                        relay != null,
                        Lane.LIVE,
                        probedAddress,
                        new byte[0]));
    }

    private void sendFrame(Address nextHop, Frame frame) {
        byte[] bytes = CODEC.encodeAfterHeader(1, frame).put(FRAME_KIND).array();
        if (bytes.length <= Network.MAX_MESSAGE_BYTES) {
            environment.getNetwork().sendMessage(nextHop, frame.lane, bytes);
        }
    }

    private long getNowMillis() {
        return environment.getClock().getMonotonicMillis();
    }
}
