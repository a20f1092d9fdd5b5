package dev.lockstep.simulation.planted;

import dev.lockstep.simulation.cluster.InterceptingEnvironment;
import dev.lockstep.simulation.cluster.WireMessage;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.Environment;
import dev.lockstep.worker.output.CompletedTimestamp;
import dev.lockstep.worker.output.OutputMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Makes a gateway publish a timestamp as soon as the first group's output arrives, as if the others had no changes. */
final class EarlyPublication extends InterceptingEnvironment {
    private final Map<Integer, OutputMessage> lastMessagesByGroup = new TreeMap<>();

    EarlyPublication(Environment environment) {
        super(environment);
    }

    @Override
    protected List<WireMessage> interceptReceived(Address source, WireMessage message) {
        if (message.typeId() != OutputMessage.TYPE.id()) {
            return List.of(message);
        }
        OutputMessage received = OutputMessage.TYPE.codec().decode(message.body());
        OutputMessage last = lastMessagesByGroup.get(received.headGroup());
        if (last != null && last.output().timestamp() >= received.output().timestamp()) {
            return List.of();
        }
        lastMessagesByGroup.put(received.headGroup(), received);
        List<WireMessage> messages = new ArrayList<>(List.of(message));
        for (Map.Entry<Integer, OutputMessage> group : lastMessagesByGroup.entrySet()) {
            OutputMessage behind = group.getValue();
            if (behind.output().timestamp() == received.output().previousTimestamp()) {
                CompletedTimestamp empty = DuplicatedDelta.replaceDeltas(received.output(), List.of());
                group.setValue(
                        new OutputMessage(behind.generation(), behind.streamId(), behind.headGroup(), false, empty));
                messages.add(message.withBody(OutputMessage.TYPE.codec().encode(group.getValue())));
            }
        }
        return messages;
    }
}
