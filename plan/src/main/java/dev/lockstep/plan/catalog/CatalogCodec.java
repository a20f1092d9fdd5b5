package dev.lockstep.plan.catalog;

import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.Hashing;
import dev.lockstep.core.LockstepException;

/**
 * The stored form of a {@link Catalog}. Equal catalogs have equal bytes.
 *
 * <pre>
 * format version | catalog version | next id | tables | views | users | connectors | physical plan |
 * creation version of each relation | CRC32C (4 bytes)
 * </pre>
 */
public final class CatalogCodec {
    private static final int MIN_FORMAT_VERSION = 2;
    private static final int FORMAT_VERSION = 3;

    private CatalogCodec() {}

    public static byte[] encode(Catalog catalog) {
        ByteWriter writer = new ByteWriter()
                .writeByte(FORMAT_VERSION)
                .writeVarint(catalog.getVersion())
                .writeVarint(catalog.getNextId())
                .writeList(catalog.getTables(), CatalogTable::writeTo)
                .writeList(catalog.getViews(), CatalogView::writeTo)
                .writeList(catalog.getUsers(), CatalogUser::writeTo)
                .writeList(catalog.getConnectors(), CatalogConnector::writeTo)
                .writeBytes(catalog.getPhysicalPlan());
        catalog.getRelations().forEach(relation -> writer.writeVarint(catalog.getCreationVersion(relation.id())));
        return writer.writeInt(Hashing.computeChecksum(writer.getArray(), 0, writer.getSize()))
                .toByteArray();
    }

    /** Decodes a catalog, or throws DATA_CORRUPTED. An empty array is {@link Catalog#EMPTY}. */
    public static Catalog decode(byte[] bytes) {
        if (bytes.length == 0) {
            return Catalog.EMPTY;
        }
        int contentSize = bytes.length - Integer.BYTES;
        if (contentSize < 0
                || new ByteReader(bytes, contentSize, Integer.BYTES).readInt()
                        != Hashing.computeChecksum(bytes, 0, contentSize)) {
            throw LockstepException.format(
                    ErrorCode.DATA_CORRUPTED, "catalog of sizeBytes=%d fails its checksum", bytes.length);
        }
        ByteReader reader = new ByteReader(bytes, 0, contentSize);
        int formatVersion = reader.readVersion("catalog", MIN_FORMAT_VERSION, FORMAT_VERSION);
        Catalog.Builder builder =
                new Catalog.Builder().setVersion(reader.readVarint()).setNextId(reader.readVarintAsInt());
        reader.readList(_ -> CatalogTable.readFrom(reader, formatVersion)).forEach(builder::putRelation);
        reader.readList(_ -> CatalogView.readFrom(reader, formatVersion)).forEach(builder::putRelation);
        reader.readList(_ -> CatalogUser.readFrom(reader, formatVersion)).forEach(builder::putUser);
        reader.readList(_ -> CatalogConnector.readFrom(reader, formatVersion)).forEach(builder::putConnector);
        return builder.setPhysicalPlan(reader.readBytes())
                .setCreationVersions(reader::readVarint)
                .build();
    }
}
