package dev.lockstep.sql.parser;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.sql.syntax.ExpressionSyntax;
import dev.lockstep.sql.syntax.ExpressionSyntax.AllColumns;
import dev.lockstep.sql.syntax.ExpressionSyntax.ColumnName;
import dev.lockstep.sql.syntax.ExpressionSyntax.NullConstant;
import dev.lockstep.sql.syntax.ExpressionSyntax.NumberConstant;
import dev.lockstep.sql.syntax.ExpressionSyntax.SortItem;
import dev.lockstep.sql.syntax.ExpressionSyntax.WindowSyntax;
import dev.lockstep.sql.syntax.QuerySyntax;
import dev.lockstep.sql.syntax.QuerySyntax.CommonTable;
import dev.lockstep.sql.syntax.QuerySyntax.GroupingSyntax;
import dev.lockstep.sql.syntax.QuerySyntax.OrderedQuery;
import dev.lockstep.sql.syntax.QuerySyntax.SelectItem;
import dev.lockstep.sql.syntax.QuerySyntax.SelectSyntax;
import dev.lockstep.sql.syntax.QuerySyntax.SetOperation;
import dev.lockstep.sql.syntax.QuerySyntax.SetOperator;
import dev.lockstep.sql.syntax.QuerySyntax.ValuesSyntax;
import dev.lockstep.sql.syntax.QuerySyntax.WithQuery;
import dev.lockstep.sql.syntax.StatementSyntax.QueryStatement;
import dev.lockstep.sql.syntax.TableSyntax;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Parses queries: WITH, SELECT, VALUES, set operations, ORDER BY and LIMIT. */
final class QueryParser {
    private static final Set<String> SELECT_LIST_TERMINATORS =
            Keywords.splitWords("from where group having window union intersect except order limit offset fetch ) ;");

    private final Multiset<String> visibleCommonTables = HashMultiset.create();
    private final List<QueryText.Reference> references = new ArrayList<>();
    private final TokenStream tokens;
    private final ExpressionParser expressions;
    private final FromParser tables;

    QueryParser(TokenStream tokens) {
        this.tokens = tokens;
        this.expressions = new ExpressionParser(tokens, this);
        this.tables = new FromParser(tokens, expressions, this);
    }

    ExpressionParser getExpressionParser() {
        return expressions;
    }

    /** Returns {@code SELECT columnNames FROM table}, with all columns if none is named. */
    static SelectSyntax createTableQuery(TableSyntax table, List<String> columnNames) {
        List<SelectItem> items = columnNames.isEmpty()
                ? List.of(new SelectItem(new AllColumns(null), null))
                : columnNames.stream()
                        .map(name -> new SelectItem(new ColumnName(null, name), null))
                        .toList();
        return new SelectSyntax(false, List.of(), items, List.of(table), null, null, null, Map.of());
    }

    QuerySyntax parseQuery() {
        return tokens.parseNested(() -> {
            if (!tokens.accept("with")) {
                return parseOrderedQuery();
            }
            boolean isRecursive = tokens.accept("recursive");
            int referenceCount = references.size();
            List<CommonTable> commonTables = tokens.parseList(this::parseCommonTable);
            if (isRecursive) {
                Set<String> names = commonTables.stream().map(CommonTable::name).collect(Collectors.toSet());
                references
                        .subList(referenceCount, references.size())
                        .removeIf(reference -> !reference.table().isQualified()
                                && names.contains(reference.table().name()));
            }
            QuerySyntax body = parseOrderedQuery();
            commonTables.forEach(table -> visibleCommonTables.remove(table.name()));
            return new WithQuery(isRecursive, commonTables, body);
        });
    }

    QuerySyntax parseParenthesizedQuery() {
        return tokens.parseParenthesized(this::parseQuery);
    }

    /** Notes a name in FROM, unless it is that of a common table expression. */
    void addReference(QueryText.Reference reference) {
        if (reference.table().isQualified()
                || !visibleCommonTables.contains(reference.table().name())) {
            references.add(reference);
        }
    }

    List<QueryText.Reference> getReferences() {
        return references;
    }

    private CommonTable parseCommonTable() {
        String name = tokens.expectIdentifier();
        List<String> columnNames = tokens.parseOptionalIdentifiers();
        tokens.expect("as");
        if (!tokens.accept("materialized")) {
            tokens.accept("not", "materialized");
        }
        QuerySyntax query = parseParenthesizedQuery();
        tokens.refuse("the SEARCH clause of a WITH query", "search");
        tokens.refuse("the CYCLE clause of a WITH query", "cycle");
        visibleCommonTables.add(name);
        return new CommonTable(name, columnNames, query);
    }

    private QuerySyntax parseOrderedQuery() {
        QuerySyntax body = parseUnion();
        List<SortItem> ordering = expressions.parseOrdering();
        ExpressionSyntax offset = parseOffset();
        ExpressionSyntax limit = null;
        boolean withTies = false;
        if (tokens.accept("limit")) {
            limit = tokens.accept("all") ? new NullConstant() : expressions.parseExpression();
        } else if (tokens.accept("fetch", "first") || tokens.accept("fetch", "next")) {
            limit = tokens.isAt("row") || tokens.isAt("rows") ? new NumberConstant("1") : expressions.parseArithmetic();
            tokens.acceptAny("row", "rows");
            withTies = tokens.accept("with", "ties");
            if (!withTies) {
                tokens.expect("only");
            }
        }
        offset = offset == null ? parseOffset() : offset;
        tokens.refuse("a locking clause such as FOR UPDATE", "for");
        if (ordering.isEmpty() && offset == null && limit == null) {
            return body;
        }
        return mergeClauses(body, new OrderedQuery(body, ordering, offset, limit, withTies));
    }

    /** As in PostgreSQL, the clauses of {@code outer} belong to {@code body} itself, also if that is in parentheses. */
    private static QuerySyntax mergeClauses(QuerySyntax body, OrderedQuery outer) {
        if (body instanceof WithQuery with) {
            return new WithQuery(with.isRecursive(), with.tables(), mergeClauses(with.body(), outer));
        }
        OrderedQuery inner =
                body instanceof OrderedQuery ordered ? ordered : new OrderedQuery(body, List.of(), null, null, false);
        checkSingleClause(
                "ORDER BY", !inner.ordering().isEmpty() && !outer.ordering().isEmpty());
        checkSingleClause("OFFSET", inner.offset() != null && outer.offset() != null);
        checkSingleClause("LIMIT", inner.limit() != null && outer.limit() != null);
        return new OrderedQuery(
                inner.body(),
                outer.ordering().isEmpty() ? inner.ordering() : outer.ordering(),
                outer.offset() == null ? inner.offset() : outer.offset(),
                outer.limit() == null ? inner.limit() : outer.limit(),
                inner.withTies() || outer.withTies());
    }

    private static void checkSingleClause(String clauseName, boolean isRepeated) {
        if (isRepeated) {
            throw LockstepException.format(ErrorCode.SYNTAX_ERROR, "multiple %s clauses not allowed", clauseName);
        }
    }

    private @Nullable ExpressionSyntax parseOffset() {
        ExpressionSyntax offset = expressions.parseClause("offset");
        if (offset != null) {
            tokens.acceptAny("row", "rows");
        }
        return offset;
    }

    private QuerySyntax parseUnion() {
        QuerySyntax left = parseIntersection();
        while (tokens.isAt("union") || tokens.isAt("except")) {
            SetOperator operator = tokens.advance().matches("union") ? SetOperator.UNION : SetOperator.EXCEPT;
            left = new SetOperation(operator, parseSetQuantifier(), left, parseIntersection());
        }
        return left;
    }

    private QuerySyntax parseIntersection() {
        QuerySyntax left = parseSimpleQuery();
        while (tokens.accept("intersect")) {
            left = new SetOperation(SetOperator.INTERSECT, parseSetQuantifier(), left, parseSimpleQuery());
        }
        return left;
    }

    private boolean parseSetQuantifier() {
        return !tokens.accept("distinct") && tokens.accept("all");
    }

    private QuerySyntax parseSimpleQuery() {
        if (tokens.isAt("(")) {
            return parseParenthesizedQuery();
        } else if (tokens.accept("values")) {
            return parseValues();
        } else if (tokens.accept("table")) {
            return createTableQuery(tables.parseNamedTable(), List.of());
        }
        for (String keyword : List.of("insert", "update", "delete")) {
            tokens.refuse("a data-modifying statement in or after WITH", keyword);
        }
        tokens.expect("select");
        return parseSelect();
    }

    private ValuesSyntax parseValues() {
        List<List<ExpressionSyntax>> rows =
                tokens.parseList(() -> tokens.parseParenthesized(expressions::parseExpressions));
        if (rows.stream().anyMatch(row -> row.size() != rows.getFirst().size())) {
            throw tokens.createSyntaxError("VALUES lists must all be the same length");
        }
        return new ValuesSyntax(rows);
    }

    private SelectSyntax parseSelect() {
        boolean distinct = !tokens.accept("all") && tokens.accept("distinct");
        List<ExpressionSyntax> distinctKeys =
                distinct && tokens.accept("on") ? tokens.parseParenthesized(expressions::parseExpressions) : List.of();
        boolean isListEmpty =
                !distinct && (tokens.isAtStatementEnd() || tokens.peek().matchesAny(SELECT_LIST_TERMINATORS));
        List<SelectItem> items = isListEmpty ? List.of() : tokens.parseList(this::parseSelectItem);
        tokens.refuse("SELECT INTO", "into");
        List<TableSyntax> from = tokens.accept("from") ? tokens.parseList(tables::parseTable) : List.of();
        ExpressionSyntax where = expressions.parseClause("where");
        GroupingSyntax grouping =
                tokens.accept("group", "by") ? new GroupingParser(tokens, expressions).parseGrouping() : null;
        ExpressionSyntax having = expressions.parseClause("having");
        Map<String, WindowSyntax> windows = new WindowParser(tokens, expressions).parseWindowClause();
        return new SelectSyntax(distinct, distinctKeys, items, from, where, grouping, having, windows);
    }

    private SelectItem parseSelectItem() {
        Token first = tokens.peek();
        if (tokens.accept("*")) {
            return new SelectItem(tokens.recordColumn(new AllColumns(null), first), null);
        }
        ExpressionSyntax expression = expressions.parseExpression();
        boolean hasAlias =
                !tokens.isAtAsOf() && (tokens.accept("as") || tokens.peek().isIdentifier());
        return new SelectItem(expression, hasAlias ? tokens.expectLabel() : null);
    }

    /** Parses a query with its optional AS OF. */
    QueryStatement parseQueryStatement() {
        QuerySyntax query = parseQuery();
        return new QueryStatement(
                query, tokens.accept("as", "of") ? getExpressionParser().parseExpression() : null);
    }
}
