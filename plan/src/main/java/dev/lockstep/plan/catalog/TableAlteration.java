package dev.lockstep.plan.catalog;

import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.Column;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.ExpressionCodec;

/** One change that ALTER TABLE has made, with what is needed to derive the definition before it. */
public sealed interface TableAlteration {
    /** Returns the definition before this change, given the one after it. */
    TableDefinition revertDefinition(TableDefinition table);

    void writeTo(ByteWriter writer);

    static TableAlteration readFrom(ByteReader reader) {
        int tag = reader.readVarintAsInt();
        return switch (tag) {
            case AddedColumn.TAG -> new AddedColumn(ExpressionCodec.read(reader));
            case ChangedColumn.TAG -> new ChangedColumn(reader.readVarintAsInt(), Column.readFrom(reader));
            case RenamedTable.TAG -> new RenamedTable(reader.readString());
            default -> throw reader.createMalformedError("alterationTag", tag);
        };
    }

    /** A new last column, which has {@code initialValue} in the existing rows: a literal, or a failure if the value is unknown. */
    record AddedColumn(Expression initialValue) implements TableAlteration {
        private static final int TAG = 0;

        @Override
        public TableDefinition revertDefinition(TableDefinition table) {
            return table.withColumns(table.columns().subList(0, table.columns().size() - 1));
        }

        @Override
        public void writeTo(ByteWriter writer) {
            ExpressionCodec.write(initialValue, writer.writeVarint(TAG));
        }
    }

    /** A renamed or dropped column. */
    record ChangedColumn(int index, Column previous) implements TableAlteration {
        private static final int TAG = 1;

        @Override
        public TableDefinition revertDefinition(TableDefinition table) {
            return table.withColumn(index, previous);
        }

        @Override
        public void writeTo(ByteWriter writer) {
            previous.writeTo(writer.writeVarint(TAG).writeVarint(index));
        }
    }

    record RenamedTable(String previousName) implements TableAlteration {
        private static final int TAG = 2;

        @Override
        public TableDefinition revertDefinition(TableDefinition table) {
            return table.withName(previousName);
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeVarint(TAG).writeString(previousName);
        }
    }
}
