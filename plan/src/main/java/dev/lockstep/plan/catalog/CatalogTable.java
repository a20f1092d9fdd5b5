package dev.lockstep.plan.catalog;

import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.Column;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.expression.ExpressionCodec;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.binding.SessionZones;
import dev.lockstep.expression.value.SqlTimeZone;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A base table.
 *
 * @param declaredDefaults for each column, the value that SQL's INSERT and COPY give it when it is omitted: a literal, or an
 *     expression of {@code now()}
 */
public record CatalogTable(
        TableDefinition definition,
        List<Expression> declaredDefaults,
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

    /** Returns the defaults for a writer in UTC. */
    public List<Expression> defaults() {
        return retention == null || retention.zone() == null ? declaredDefaults : listDefaults(SqlTimeZone.UTC);
    }

    /** Returns the defaults for a writer in {@code writerZone}. That of a retention's column is in the retention's zone, or a new row could be expired. */
    public List<Expression> listDefaults(SqlTimeZone writerZone) {
        return IntStream.range(0, declaredDefaults.size())
                .mapToObj(index -> {
                    SqlTimeZone columnZone =
                            retention != null && retention.columnIndex() == index ? retention.zone() : null;
                    SqlTimeZone zone = Objects.requireNonNullElse(columnZone, writerZone);
                    return Expressions.transform(
                            declaredDefaults.get(index), node -> SessionZones.applyZone(node, zone));
                })
                .toList();
    }

    public CatalogTable withRetention(@Nullable TableRetention newRetention) {
        return new CatalogTable(definition, declaredDefaults, newRetention);
    }

    void writeTo(ByteWriter writer) {
        definition.writeTo(writer);
        writer.writeList(declaredDefaults, ExpressionCodec::write).writeNullable(retention, TableRetention::writeTo);
    }

    static CatalogTable readFrom(ByteReader reader, int formatVersion) {
        return new CatalogTable(
                TableDefinition.readFrom(reader),
                reader.readList(ExpressionCodec::read),
                reader.readNullable(_ -> TableRetention.readFrom(reader, formatVersion)));
    }
}
