package dev.lockstep.sql.syntax;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** One action of ALTER TABLE, ALTER VIEW or ALTER MATERIALIZED VIEW as written. */
public sealed interface Alteration {
    record RenameRelation(String newName) implements Alteration {}

    record RenameColumn(String columnName, String newName) implements Alteration {}

    record AddColumn(StatementSyntax.ColumnSyntax column, boolean ifNotExists) implements Alteration {}

    record DropColumn(String columnName, boolean ifExists, boolean cascade) implements Alteration {}

    /** SET DEFAULT, or DROP DEFAULT without a value. */
    record SetDefault(String columnName, @Nullable ExpressionSyntax value) implements Alteration {}

    /** SET NOT NULL or DROP NOT NULL. */
    record SetNullable(String columnName, boolean isNullable) implements Alteration {}

    /** @param conversion the expression after USING */
    record SetType(
            String columnName,
            ExpressionSyntax.TypeName type,
            @Nullable ExpressionSyntax conversion) implements Alteration {}

    record AddPrimaryKey(List<String> columnNames) implements Alteration {}
}
