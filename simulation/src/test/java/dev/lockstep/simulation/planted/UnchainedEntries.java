package dev.lockstep.simulation.planted;

import dev.lockstep.sequencer.protocol.SequencerProtocol;
import dev.lockstep.sequencer.protocol.Submission;
import dev.lockstep.simulation.cluster.InterceptingEnvironment;
import dev.lockstep.simulation.cluster.WireMessage;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.Environment;
import dev.lockstep.transport.rpc.RecordCodec;
import java.util.List;

/** Makes the sequencers check only that an entry's sequence number is the next. */
final class UnchainedEntries extends InterceptingEnvironment {
    UnchainedEntries(Environment environment) {
        super(environment);
    }

    @Override
    protected List<WireMessage> interceptReceived(Address source, WireMessage message) {
        if (message.typeId() != SequencerProtocol.SUBMIT.id()) {
            return List.of(message);
        }
        RecordCodec<Submission> codec = SequencerProtocol.SUBMIT.requestCodec();
        Submission submission = codec.decode(message.body());
        return List.of(message.withBody(codec.encode(new Submission(
                submission.sessionId(),
                submission.number(),
                submission.firstPendingNumber(),
                submission.catalogVersion(),
                submission.entries().stream()
                        .map(entry -> entry.withStream(entry.streamId(), false))
                        .toList()))));
    }
}
