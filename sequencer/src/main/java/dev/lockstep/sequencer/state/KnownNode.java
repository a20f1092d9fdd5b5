package dev.lockstep.sequencer.state;

import dev.lockstep.sequencer.NodeDescriptor;
import dev.lockstep.transport.Address;

/** A node that has joined the cluster. One that {@code isRetired} is forgotten when it stops. */
public record KnownNode(Address address, NodeDescriptor descriptor, boolean isRetired) {}
