package dev.lockstep.query.read;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.lockstep.core.Batch;
import dev.lockstep.core.Column;
import dev.lockstep.core.DataType;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.dataflow.read.ReadPage;
import dev.lockstep.dataflow.read.ReadRequest;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Call;
import dev.lockstep.expression.Expression.ColumnReference;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogRelation;
import dev.lockstep.plan.catalog.CatalogUser;
import dev.lockstep.plan.catalog.CatalogView;
import dev.lockstep.plan.logical.LogicalPlan;
import dev.lockstep.query.Backend;
import dev.lockstep.query.ReadOptions;
import dev.lockstep.query.RowScan;
import dev.lockstep.query.Snapshot;
import dev.lockstep.sql.binder.Binder;
import dev.lockstep.sql.parser.SqlParser;
import dev.lockstep.sql.statement.BoundStatement;
import dev.lockstep.sql.statement.Statement;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Answers {@code SELECT columns FROM relation WHERE column = constant} without parsing, binding or blocking a thread. The
 * text before the constant is bound once for each user and catalog version. Thread-safe.
 */
public final class PointQueries {
    private static final int MAX_QUERY_LENGTH = 1024;
    private static final int MAX_TEMPLATE_COUNT = 4096;
    private static final int MAX_ROW_COUNT = 256;

    /** A prefix of this form has no literal, comment or operator, so the constant after it is just one operand. */
    private static final Pattern PREFIX_PATTERN = Pattern.compile(
            "\\s*SELECT\\s[\\w\\s,*\".]+\\sFROM\\s[\\w\\s\".]+\\sWHERE\\s+[\\w\".]+\\s*=", Pattern.CASE_INSENSITIVE);

    private static final Pattern CONSTANT_PATTERN =
            Pattern.compile("\\s*(?:(\\d{1,9})|(\\d{10,18})|'([^'\\p{Cntrl}]*)')\\s*;?");

    private static final int INTEGER_GROUP = 1;
    private static final int BIGINT_GROUP = 2;
    private static final int TEXT_GROUP = 3;

    /** The answer to a query. Each row has weight 1. */
    public record Result(long timestamp, List<Column> columns, Batch rows, ValuePool pool) {}

    private record Key(String userName, long catalogVersion, String prefix, int constantGroup) {}

    private record Template(
            Key key, List<Column> columns, int relationId, List<Integer> columnIndexes, Call equality) {}

    private final Backend backend;
    private final Cache<Key, Optional<Template>> templates =
            CacheBuilder.newBuilder().maximumSize(MAX_TEMPLATE_COUNT).build();

    public PointQueries(Backend backend) {
        this.backend = backend;
    }

    /** Completes empty if the query needs a {@link SqlSession}: it has another form or many rows, reads the past, or meets a new catalog or a backfill. */
    public CompletableFuture<Optional<Result>> runQuery(String userName, String query, ReadOptions options) {
        int prefixLength = query.length() > MAX_QUERY_LENGTH ? 0 : query.indexOf('=') + 1;
        Matcher constant = CONSTANT_PATTERN.matcher(query).region(prefixLength, query.length());
        // As of an earlier timestamp, a name may have meant another relation, or none.
        if (prefixLength == 0 || options.asOfTimestamp() != null || !constant.matches()) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        int group = findMatchedGroup(constant);
        Object value = group == TEXT_GROUP ? constant.group(group) : Long.valueOf(constant.group(group));
        Catalog catalog = backend.getCachedCatalog();
        Key key = new Key(userName, catalog.getVersion(), query.substring(0, prefixLength), group);
        return templates
                .asMap()
                .computeIfAbsent(key, _ -> createTemplate(key, catalog, value))
                .map(template -> backend.acquireSnapshot(options.withRelations(catalog, List.of(template.relationId)))
                        .thenCompose(snapshot -> readRows(template, value, snapshot)))
                .orElseGet(() -> CompletableFuture.completedFuture(Optional.empty()));
    }

    private static int findMatchedGroup(Matcher constant) {
        if (constant.start(INTEGER_GROUP) >= 0) {
            return INTEGER_GROUP;
        }
        return constant.start(BIGINT_GROUP) >= 0 ? BIGINT_GROUP : TEXT_GROUP;
    }

    private CompletableFuture<Optional<Result>> readRows(Template template, Object value, Snapshot snapshot) {
        if (snapshot.catalog().getVersion() != template.key.catalogVersion) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        CatalogRelation relation = snapshot.catalog().getRelation(template.relationId);
        if (!(relation instanceof CatalogView)) {
            return scanRows(template, value, snapshot);
        }
        return backend.areViewsActive(snapshot, List.of(template.relationId))
                .thenCompose(isActive -> isActive
                        ? scanRows(template, value, snapshot)
                        : CompletableFuture.completedFuture(Optional.empty()));
    }

    private CompletableFuture<Optional<Result>> scanRows(Template template, Object value, Snapshot snapshot) {
        List<Expression> operands = template.equality.arguments();
        Expression filter = template.equality.withChildren(List.of(
                operands.getFirst(), new Literal(value, operands.getLast().type())));
        ReadRequest request = new ReadRequest(
                template.relationId, snapshot.timestamp(), filter, template.columnIndexes, ReadRequest.START);
        return UserScans.openScan(backend, template.key.userName, snapshot, request)
                .fetchPages()
                .thenApply(scan -> decodeResult(template, snapshot, scan));
    }

    private Optional<Result> decodeResult(Template template, Snapshot snapshot, RowScan.Result scan) {
        Batch rows = new Batch(template.columns.size(), 1);
        ValuePool pool = new ValuePool();
        if (scan.isLast() && scan.pages().stream().mapToLong(ReadPage::rowCount).sum() <= MAX_ROW_COUNT) {
            scan.pages().forEach(page -> page.appendTo(rows, pool));
            return isPlain(rows)
                    ? Optional.of(new Result(snapshot.timestamp(), template.columns, rows, pool))
                    : Optional.empty();
        }
        templates.put(template.key, Optional.empty());
        return Optional.empty();
    }

    /** Returns whether the rows have neither duplicates nor error values. */
    private static boolean isPlain(Batch rows) {
        for (int row = 0; row < rows.getRowCount(); row++) {
            for (long[] column : rows.getColumns()) {
                if (rows.getWeight(row) != 1 || Words.isError(column[row])) {
                    return false;
                }
            }
        }
        return true;
    }

    /**
     * Binds two constants. With just one, the equality in the plan could be a view's own filter, into which the query's
     * predicate was merged, and a later constant would replace that filter.
     */
    private Optional<Template> createTemplate(Key key, Catalog catalog, Object value) {
        Object otherValue = value instanceof Long number ? (Object) (number ^ 1) : value + "x";
        return bindTemplate(key, catalog, otherValue).flatMap(_ -> bindTemplate(key, catalog, value));
    }

    /** A refusal is left to the session, which also tries a newer catalog. */
    private Optional<Template> bindTemplate(Key key, Catalog catalog, Object value) {
        CatalogUser user = catalog.findUser(key.userName);
        if (user == null || !PREFIX_PATTERN.matcher(key.prefix).matches()) {
            return Optional.empty();
        }
        String query = key.prefix + (key.constantGroup == TEXT_GROUP ? "'" + value + "'" : value);
        try {
            BoundStatement bound = Binder.bind(catalog, SqlParser.parse(query).getFirst(), List.of());
            bound.checkAccess(catalog, user);
            backend.checkUpgraded(catalog, bound.requiredGrants());
            return bound.statement() instanceof Statement.Select select
                    ? matchTemplate(key, select, value)
                    : Optional.empty();
        } catch (LockstepException _) {
            return Optional.empty();
        }
    }

    private static Optional<Template> matchTemplate(Key key, Statement.Select select, Object value) {
        ScanQuery scan = ScanQuery.match(select.plan());
        if (scan == null
                || select.asOfTimestamp() != null
                || !select.ordering().isEmpty()
                || scan.limit() != LogicalPlan.TopK.UNLIMITED
                || !(scan.filter() instanceof Call equality && isKeyEquality(equality, key, value))) {
            return Optional.empty();
        }
        List<Integer> columnIndexes = scan.projections().stream()
                .map(projection -> projection instanceof ColumnReference column ? column.index() : -1)
                .toList();
        return columnIndexes.contains(-1)
                        || columnIndexes.size() != select.columns().size()
                ? Optional.empty()
                : Optional.of(new Template(key, select.columns(), scan.relationId(), columnIndexes, equality));
    }

    /** The column's type must hold every constant of the key's group as it is. */
    private static boolean isKeyEquality(Call call, Key key, Object value) {
        return call.function() == ScalarFunction.EQUAL
                && call.arguments().getFirst() instanceof ColumnReference column
                && call.arguments().getLast() instanceof Literal literal
                && value.equals(literal.value())
                && (key.constantGroup == TEXT_GROUP
                        ? column.type().equals(DataType.TEXT)
                        : column.type().equals(DataType.BIGINT)
                                || (column.type().equals(DataType.INTEGER) && key.constantGroup == INTEGER_GROUP));
    }
}
