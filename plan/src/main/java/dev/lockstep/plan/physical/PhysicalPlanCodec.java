package dev.lockstep.plan.physical;

import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.DataType;

/**
 * The stored form of a {@link PhysicalPlan}: a format version and the nodes in order. The catalog that contains it
 * supplies the checksum.
 */
public final class PhysicalPlanCodec {
    private static final int FORMAT_VERSION = 5;

    private PhysicalPlanCodec() {}

    public static byte[] encode(PhysicalPlan plan) {
        return new ByteWriter()
                .writeByte(FORMAT_VERSION)
                .writeList(plan.nodes(), PhysicalPlanCodec::writeNode)
                .toByteArray();
    }

    /** Decodes a plan. An empty array is {@link PhysicalPlan#EMPTY}. */
    public static PhysicalPlan decode(byte[] bytes) {
        if (bytes.length == 0) {
            return PhysicalPlan.EMPTY;
        }
        ByteReader reader = new ByteReader(bytes);
        reader.checkVersion("physical plan", FORMAT_VERSION);
        return new PhysicalPlan(reader.readList(PhysicalPlanCodec::readNode));
    }

    private static void writeNode(PhysicalNode node, ByteWriter writer) {
        OperatorCodec.write(node.operator(), writer.writeVarint(node.id()))
                .writeIntList(node.inputs())
                .writeList(node.valueTypes(), DataType::writeTo)
                .writeList(node.measureTypes(), DataType::writeTo)
                .writeBoolean(node.distribution().hashed())
                .writeIntList(node.distribution().columns())
                .writeVarint(node.stage())
                .writeString(node.fingerprint());
    }

    private static PhysicalNode readNode(ByteReader reader) {
        return new PhysicalNode(
                reader.readVarintAsInt(),
                OperatorCodec.read(reader),
                reader.readIntList(),
                reader.readList(DataType::readFrom),
                reader.readList(DataType::readFrom),
                new Distribution(reader.readBoolean(), reader.readIntList()),
                reader.readVarintAsInt(),
                reader.readString());
    }
}
