package dev.lockstep.simulation.planted;

import dev.lockstep.dataflow.output.ViewDelta;
import dev.lockstep.simulation.cluster.InterceptingEnvironment;
import dev.lockstep.simulation.cluster.WireMessage;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.Environment;
import dev.lockstep.worker.output.CompletedTimestamp;
import dev.lockstep.worker.output.OutputMessage;
import java.util.ArrayList;
import java.util.List;

/** Makes a gateway receive the deltas of one timestamp in a hundred twice. */
final class DuplicatedDelta extends InterceptingEnvironment {
    DuplicatedDelta(Environment environment) {
        super(environment);
    }

    static CompletedTimestamp replaceDeltas(CompletedTimestamp output, List<ViewDelta> deltas) {
        return new CompletedTimestamp(
                output.timestamp(),
                output.previousTimestamp(),
                output.activeCatalogVersion(),
                output.backfillProgress(),
                output.checksum(),
                output.selectionVersion(),
                deltas,
                output.errors());
    }

    @Override
    protected List<WireMessage> interceptReceived(Address source, WireMessage message) {
        if (message.typeId() != OutputMessage.TYPE.id()) {
            return List.of(message);
        }
        OutputMessage received = OutputMessage.TYPE.codec().decode(message.body());
        List<ViewDelta> deltas = new ArrayList<>(received.output().deltas());
        if (received.output().timestamp() % 100 == 0) {
            deltas.addAll(received.output().deltas());
        }
        OutputMessage changed = new OutputMessage(
                received.generation(),
                received.streamId(),
                received.headGroup(),
                false,
                replaceDeltas(received.output(), deltas));
        return List.of(message.withBody(OutputMessage.TYPE.codec().encode(changed)));
    }
}
