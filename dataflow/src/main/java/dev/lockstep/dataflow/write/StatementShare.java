package dev.lockstep.dataflow.write;

import dev.lockstep.change.ChangeKind;
import dev.lockstep.change.ChangeShape;
import dev.lockstep.change.StatementChanges;
import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.dataflow.table.RoutedChanges;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * One shard's changes of one statement, from one chunk of a conditional transaction.
 *
 * @param order the chunk's rank among all segments of the timestamp
 * @param kind the kind of the first change
 */
record StatementShare(int order, int statementIndex, int tableId, ChangeKind kind, RoutedChanges changes) {
    static final Comparator<StatementShare> LOG_ORDER =
            Comparator.comparingInt(StatementShare::order).thenComparingInt(StatementShare::statementIndex);

    /** Writes what precedes the changes. */
    static ByteWriter writePrefix(int order, StatementChanges statement, ByteWriter writer) {
        ChangeShape shape = statement.getFirstShape();
        return writer.writeVarint(order)
                .writeVarint(statement.statementIndex())
                .writeVarint(shape.getTableId())
                .writeEnum(shape.getKind());
    }

    /** Consumes the rest of {@code reader}, whose array must stay unchanged. */
    static List<StatementShare> readShares(ByteReader reader, UnaryOperator<RoutedChanges> retainer) {
        List<StatementShare> shares = new ArrayList<>();
        while (reader.hasRemaining()) {
            shares.add(new StatementShare(
                    reader.readVarintAsInt(),
                    reader.readVarintAsInt(),
                    reader.readVarintAsInt(),
                    reader.readEnum(ChangeKind.class),
                    retainer.apply(RoutedChanges.readFrom(reader))));
        }
        return shares;
    }
}
