package dev.lockstep.sql.syntax;

import dev.lockstep.plan.catalog.CatalogConnector;
import dev.lockstep.plan.catalog.Privilege;
import dev.lockstep.sql.statement.Statement;
import dev.lockstep.sql.syntax.ExpressionSyntax.TypeName;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A statement as written. Option names are in lower case, and their values are text. */
public sealed interface StatementSyntax {
    /** A statement that needs no name resolution, such as BEGIN or SET. */
    record SessionCommand(Statement statement) implements StatementSyntax {}

    /** A statement without effect, which is valid if {@code queries} are. */
    record ValidatedCommand(List<QuerySyntax> queries, Statement statement) implements StatementSyntax {}

    record QueryStatement(QuerySyntax query, @Nullable ExpressionSyntax asOf) implements StatementSyntax {}

    record SubscribeSyntax(
            List<String> viewNames,
            Map<String, String> options,
            @Nullable ExpressionSyntax after) implements StatementSyntax {}

    record DeclareSyntax(String cursorName, boolean withHold, StatementSyntax source) implements StatementSyntax {}

    /** EXPLAIN of a query, or of CREATE MATERIALIZED VIEW. */
    record ExplainSyntax(QuerySyntax query, boolean analyzes) implements StatementSyntax {}

    /** EXPLAIN of an existing materialized view, or of the whole dataflow without {@code viewName}. */
    record ExplainViewSyntax(@Nullable String viewName, boolean analyzes) implements StatementSyntax {}

    record CopyFromSyntax(String tableName, List<String> columnNames, Map<String, String> options)
            implements StatementSyntax {}

    record CopyToSyntax(StatementSyntax source, Map<String, String> options) implements StatementSyntax {}

    record TargetTable(String name, String alias) {}

    record AssignmentSyntax(String columnName, ExpressionSyntax value) {}

    /** INSERT; {@code source} is null for DEFAULT VALUES. */
    record InsertSyntax(
            TargetTable table,
            List<String> columnNames,
            @Nullable QueryStatement source,
            @Nullable ConflictSyntax conflict)
            implements StatementSyntax {}

    /** ON CONFLICT; DO NOTHING has no assignments. */
    record ConflictSyntax(
            List<String> keyColumnNames,
            List<AssignmentSyntax> assignments,
            @Nullable ExpressionSyntax where) {}

    record UpdateSyntax(
            TargetTable table,
            List<AssignmentSyntax> assignments,
            @Nullable ExpressionSyntax where) implements StatementSyntax {}

    record DeleteSyntax(TargetTable table, @Nullable ExpressionSyntax where) implements StatementSyntax {}

    record TruncateSyntax(List<String> tableNames) implements StatementSyntax {}

    /** A statement that changes the catalog's tables, views, sources or sinks. */
    sealed interface SchemaChange extends StatementSyntax {}

    /** A statement that changes the catalog's users or grants. */
    sealed interface AccessChange extends StatementSyntax {}

    enum ObjectKind {
        TABLE,
        VIEW,
        MATERIALIZED_VIEW,
        SOURCE,
        SINK;

        /** Returns the keywords of this kind, as in a command tag. */
        public String getKeywords() {
            return name().replace('_', ' ');
        }
    }

    record ColumnSyntax(
            String name,
            TypeName type,
            boolean notNull,
            @Nullable ExpressionSyntax defaultValue) {}

    record CreateTable(
            String name,
            boolean ifNotExists,
            List<ColumnSyntax> columns,
            List<String> primaryKey,
            Map<String, String> options)
            implements SchemaChange {}

    record CreateTableAsSyntax(
            String name,
            boolean ifNotExists,
            List<String> columnNames,
            Map<String, String> options,
            QueryStatement query,
            boolean withData)
            implements StatementSyntax {}

    record CreateView(
            String name,
            boolean materialized,
            boolean ifNotExists,
            boolean orReplace,
            List<String> columnNames,
            Map<String, String> options,
            QuerySyntax query,
            String queryText)
            implements SchemaChange {}

    /** ALTER ... SET (options) or RESET (resetNames). */
    record AlterOptions(ObjectKind kind, String name, Map<String, String> options, List<String> resetNames)
            implements SchemaChange {}

    record AlterRelation(ObjectKind kind, String name, boolean ifExists, List<Alteration> alterations)
            implements SchemaChange {}

    /** COMMENT ON a relation of {@code kind}, or on {@code columnName} of any relation. An empty {@code text} removes the comment. */
    record SetComment(
            ObjectKind kind, String relationName, @Nullable String columnName, String text) implements SchemaChange {}

    /** CREATE SNAPSHOT. */
    record CreateSnapshotSyntax(String name, boolean ifNotExists, Map<String, String> options)
            implements StatementSyntax {}

    /** DROP SNAPSHOT. */
    record DropSnapshotSyntax(String name, boolean ifExists) implements StatementSyntax {}

    record IndexKey(ExpressionSyntax expression, boolean descending, boolean nullsFirst) {}

    /** CREATE INDEX. Each of its expressions is valid if its query in {@code checkedQueries} is. */
    record CreateIndex(
            @Nullable String name,
            boolean ifNotExists,
            String relationName,
            List<IndexKey> keys,
            boolean isPartial,
            List<QuerySyntax> checkedQueries)
            implements SchemaChange {}

    record DropIndexes(List<String> names, boolean ifExists) implements SchemaChange {}

    /** REFRESH MATERIALIZED VIEW. */
    record RefreshView(String name) implements SchemaChange {
        public static final String COMMAND_TAG = "REFRESH MATERIALIZED VIEW";
    }

    /** ALTER SOURCE or ALTER SINK. {@code acceptedOffsets} is the argument of ACCEPT GAP AT, or empty. */
    record AlterConnector(AlterOptions change, CatalogConnector.Request request, String acceptedOffsets)
            implements SchemaChange {}

    record DropObjects(ObjectKind kind, List<String> names, boolean ifExists, boolean cascade)
            implements SchemaChange {}

    /** CREATE SOURCE or CREATE SINK. */
    record CreateConnector(
            ObjectKind kind,
            String name,
            boolean ifNotExists,
            String system,
            List<String> relationNames,
            Map<String, String> options)
            implements SchemaChange {}

    /** CREATE USER or ALTER USER; a null attribute is not mentioned. */
    record DefineUser(
            String name,
            boolean isNew,
            @Nullable String password,
            @Nullable Boolean superuser) implements AccessChange {}

    record DropUsers(List<String> names, boolean ifExists) implements AccessChange {}

    /** GRANT or REVOKE; no {@code relationNames} means ALL TABLES. */
    record ChangeGrants(boolean isGrant, Set<Privilege> privileges, List<String> relationNames, List<String> userNames)
            implements AccessChange {}
}
