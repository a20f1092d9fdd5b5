package dev.lockstep.connectors.kafka.format;

import com.fasterxml.jackson.databind.node.NullNode;

/** A NULL in a field whose schema is an array. */
final class NullArrayNode extends NullNode {
    static final NullArrayNode INSTANCE = new NullArrayNode();

    private static final long serialVersionUID = 1;

    private NullArrayNode() {}
}
