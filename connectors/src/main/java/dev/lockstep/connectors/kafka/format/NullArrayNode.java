package dev.lockstep.connectors.kafka.format;

import com.fasterxml.jackson.databind.node.NullNode;
import org.jspecify.annotations.Nullable;

/** A NULL in a field whose schema is an array, or another type for which Debezium has no placeholder. */
final class NullArrayNode extends NullNode {
    static final NullArrayNode INSTANCE = new NullArrayNode();

    private static final long serialVersionUID = 1;

    private NullArrayNode() {}

    /** typeName and logicalName are those of a schema of Kafka Connect or Avro. */
    static boolean lacksPlaceholder(String typeName, @Nullable String logicalName) {
        return typeName.equals("array")
                || (logicalName != null
                        && (logicalName.equals("io.debezium.data.Bits")
                                || logicalName.startsWith("io.debezium.data.geometry.")
                                || logicalName.endsWith("Vector")));
    }
}
