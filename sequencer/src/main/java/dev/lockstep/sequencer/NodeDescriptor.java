package dev.lockstep.sequencer;

/**
 * What a node says about itself when it joins.
 *
 * @param name a label for operators; nodes are identified by address
 * @param zone the availability zone, or the empty string
 * @param machine equal for the nodes that fail together
 */
public record NodeDescriptor(String name, NodeRole role, String zone, String machine) {}
