package dev.lockstep.plan.catalog;

import com.google.common.primitives.Ints;
import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import java.util.List;

/**
 * Materialized views that the optimizer plans together. Each materialized view is in exactly one group.
 *
 * @param viewIds in ascending order
 * @param tableIds the tables that the views read, directly or through other views
 */
public record ViewGroup(int id, List<Integer> viewIds, List<Integer> tableIds) {
    void writeTo(ByteWriter writer) {
        writer.writeVarint(id).writeIntList(tableIds).writeVarint(viewIds.size());
        // The gaps between the ids compress to a few bytes.
        for (int index = 0; index < viewIds.size(); index++) {
            writer.writeVarint(viewIds.get(index) - (index == 0 ? 0L : viewIds.get(index - 1)));
        }
    }

    static ViewGroup readFrom(ByteReader reader) {
        int id = reader.readVarintAsInt();
        List<Integer> tableIds = reader.readIntList();
        int[] viewIds = new int[reader.readCount()];
        for (int index = 0; index < viewIds.length; index++) {
            viewIds[index] = reader.readVarintAsInt() + (index == 0 ? 0 : viewIds[index - 1]);
        }
        return new ViewGroup(id, Ints.asList(viewIds), tableIds);
    }
}
