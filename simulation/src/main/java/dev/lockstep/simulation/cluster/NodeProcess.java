package dev.lockstep.simulation.cluster;

import dev.lockstep.sequencer.NodeDescriptor;
import dev.lockstep.sequencer.SequencerClient;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.rpc.Messenger;
import dev.lockstep.transport.simulation.SimulatedEnvironment;
import java.util.List;

/** What the components of one newly started process are built from. */
public record NodeProcess(
        Messenger messenger, NodeDescriptor descriptor, List<Address> sequencers, SimulatedEnvironment machine) {
    public SequencerClient createSequencerClient() {
        return new SequencerClient(messenger, sequencers, descriptor);
    }
}
