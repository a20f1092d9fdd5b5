package dev.lockstep.plan.catalog;

import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.Column;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.expression.ExpressionCodec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A base table.
 *
 * @param defaults for each column, the value that SQL's INSERT and COPY give it when it is omitted: a literal, or an
 *     expression of {@code now()}
 */
public record CatalogTable(
        TableDefinition definition,
        List<Expression> defaults,
        @Nullable TableRetention retention) implements CatalogRelation {
    /** Returns a table without retention whose columns default to NULL. */
    public static CatalogTable of(TableDefinition definition) {
        List<Expression> defaults = definition.columns().stream()
                .<Expression>map(column -> new Literal(null, column.type()))
                .toList();
        return new CatalogTable(definition, defaults, null);
    }

    @Override
    public int id() {
        return definition.id();
    }

    @Override
    public String name() {
        return definition.name();
    }

    @Override
    public List<Column> columns() {
        return definition.columns();
    }

    public CatalogTable withRetention(@Nullable TableRetention newRetention) {
        return new CatalogTable(definition, defaults, newRetention);
    }

    void writeTo(ByteWriter writer) {
        definition.writeTo(writer);
        writer.writeList(defaults, ExpressionCodec::write).writeNullable(retention, TableRetention::writeTo);
    }

    static CatalogTable readFrom(ByteReader reader, int formatVersion) {
        return new CatalogTable(
                TableDefinition.readFrom(reader),
                reader.readList(ExpressionCodec::read),
                reader.readNullable(_ -> TableRetention.readFrom(reader, formatVersion)));
    }
}
