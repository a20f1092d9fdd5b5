package dev.lockstep.plan.physical;

import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.DataType;

/** The stored form of a {@link PhysicalPlan}'s nodes. The catalog that contains them supplies the checksum. */
public final class PhysicalPlanCodec {
    private static final int FORMAT_VERSION = 5;

    private PhysicalPlanCodec() {}

    /** Decodes the plan of a catalog in format 2: a format version and all nodes, or no bytes at all. */
    public static PhysicalPlan decodePlan(byte[] bytes) {
        return bytes.length == 0
                ? PhysicalPlan.EMPTY
                : new PhysicalPlan(openReader(bytes).readList(PhysicalPlanCodec::readNode));
    }

    public static byte[] encodeNode(PhysicalNode node) {
        return OperatorCodec.write(
                        node.operator(),
                        new ByteWriter().writeByte(FORMAT_VERSION).writeVarint(node.id()))
                .writeIntList(node.inputs())
                .writeList(node.valueTypes(), DataType::writeTo)
                .writeList(node.measureTypes(), DataType::writeTo)
                .writeBoolean(node.distribution().hashed())
                .writeIntList(node.distribution().columns())
                .writeVarint(node.stage())
                .writeString(node.fingerprint())
                .toByteArray();
    }

    public static PhysicalNode decodeNode(byte[] bytes) {
        return readNode(openReader(bytes));
    }

    private static ByteReader openReader(byte[] bytes) {
        ByteReader reader = new ByteReader(bytes);
        reader.checkVersion("physical plan", FORMAT_VERSION);
        return reader;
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
