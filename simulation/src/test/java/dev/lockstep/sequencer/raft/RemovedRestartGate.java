package dev.lockstep.sequencer.raft;

import dev.lockstep.sequencer.raft.RaftProtocol.ProbeResponse;
import dev.lockstep.simulation.cluster.InterceptingEnvironment;
import dev.lockstep.simulation.cluster.WireMessage;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.Environment;
import dev.lockstep.transport.rpc.RecordCodec;
import java.util.List;

/** A planted bug: a starting sequencer trusts its own disk, because every peer seems to have term 0 and an empty log. */
public final class RemovedRestartGate extends InterceptingEnvironment {
    public RemovedRestartGate(Environment environment) {
        super(environment);
    }

    @Override
    protected List<WireMessage> interceptReceived(Address source, WireMessage message) {
        if (!message.isResponseTo(RaftProtocol.PROBE)) {
            return List.of(message);
        }
        RecordCodec<ProbeResponse> codec = RaftProtocol.PROBE.responseCodec();
        ProbeResponse response = codec.decode(message.body());
        return List.of(message.withBody(
                codec.encode(new ProbeResponse(response.group(), 0, LogPosition.EMPTY, false, response.isStarting()))));
    }
}
