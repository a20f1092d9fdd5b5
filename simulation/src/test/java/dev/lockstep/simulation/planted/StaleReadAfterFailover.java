package dev.lockstep.simulation.planted;

import dev.lockstep.sequencer.protocol.SequencerProtocol;
import dev.lockstep.simulation.cluster.InterceptingEnvironment;
import dev.lockstep.simulation.cluster.WireMessage;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.Environment;
import dev.lockstep.transport.Lane;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Makes a former leader answer a strict read with its last timestamp when it cannot confirm its leadership. */
final class StaleReadAfterFailover extends InterceptingEnvironment {
    private static final Duration CONFIRMATION_TIMEOUT = Duration.ofMillis(100);

    private @Nullable WireMessage lastResponse;

    StaleReadAfterFailover(Environment environment) {
        super(environment);
    }

    @Override
    protected List<WireMessage> interceptReceived(Address source, WireMessage message) {
        if (message.typeId() == SequencerProtocol.GET_STRICT_TIMESTAMP.id()) {
            getScheduler().schedule(CONFIRMATION_TIMEOUT, () -> {
                if (lastResponse != null) {
                    sendMessage(
                            source,
                            Lane.LIVE,
                            message.createResponse(lastResponse.body()).encode());
                }
            });
        }
        return List.of(message);
    }

    @Override
    protected void observeSent(WireMessage message) {
        if (message.isResponseTo(SequencerProtocol.GET_STRICT_TIMESTAMP)) {
            lastResponse = message;
        }
    }
}
