package dev.lockstep.simulation.cluster;

import dev.lockstep.sequencer.NodeRole;
import dev.lockstep.transport.Environment;

/** Stands between each process and its simulated machine. Tests use it to plant bugs without changing the product. */
@FunctionalInterface
public interface EnvironmentDecorator {
    EnvironmentDecorator NONE = (_, environment) -> environment;

    Environment decorateEnvironment(NodeRole role, Environment environment);
}
