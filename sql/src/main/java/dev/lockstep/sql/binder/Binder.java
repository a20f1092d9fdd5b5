package dev.lockstep.sql.binder;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElseGet;

import dev.lockstep.core.Cursor;
import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.expression.Expression.Parameter;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.binding.LenientBinding;
import dev.lockstep.expression.value.SqlTimeZone;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogRelation;
import dev.lockstep.plan.catalog.CatalogView;
import dev.lockstep.plan.catalog.Grant;
import dev.lockstep.plan.catalog.Privilege;
import dev.lockstep.plan.logical.LogicalPlan;
import dev.lockstep.sql.SqlErrors;
import dev.lockstep.sql.parser.ParsedStatement;
import dev.lockstep.sql.parser.SqlParser;
import dev.lockstep.sql.query.BindingContext;
import dev.lockstep.sql.query.BoundQuery;
import dev.lockstep.sql.query.Constants;
import dev.lockstep.sql.query.GuardMode;
import dev.lockstep.sql.query.ParameterUses;
import dev.lockstep.sql.query.QueryBinder;
import dev.lockstep.sql.query.RowExpressionBinder;
import dev.lockstep.sql.query.SetConfigBinder;
import dev.lockstep.sql.statement.BoundStatement;
import dev.lockstep.sql.statement.Statement;
import dev.lockstep.sql.statement.StatementDescription;
import dev.lockstep.sql.syntax.QuerySyntax;
import dev.lockstep.sql.syntax.StatementSyntax;
import dev.lockstep.sql.syntax.StatementSyntax.AccessChange;
import dev.lockstep.sql.syntax.StatementSyntax.CopyFromSyntax;
import dev.lockstep.sql.syntax.StatementSyntax.CopyToSyntax;
import dev.lockstep.sql.syntax.StatementSyntax.DeclareSyntax;
import dev.lockstep.sql.syntax.StatementSyntax.DeleteSyntax;
import dev.lockstep.sql.syntax.StatementSyntax.ExplainSyntax;
import dev.lockstep.sql.syntax.StatementSyntax.ExplainViewSyntax;
import dev.lockstep.sql.syntax.StatementSyntax.InsertSyntax;
import dev.lockstep.sql.syntax.StatementSyntax.QueryStatement;
import dev.lockstep.sql.syntax.StatementSyntax.SchemaChange;
import dev.lockstep.sql.syntax.StatementSyntax.SessionCommand;
import dev.lockstep.sql.syntax.StatementSyntax.SubscribeSyntax;
import dev.lockstep.sql.syntax.StatementSyntax.TruncateSyntax;
import dev.lockstep.sql.syntax.StatementSyntax.UpdateSyntax;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Resolves a parsed statement against a catalog. Binding is a pure function and takes microseconds for a write. */
public final class Binder {
    private final BindingContext context;
    private final Catalog targetCatalog;
    private final AccessRequirements access = new AccessRequirements();

    private Binder(Catalog catalog, Catalog targetCatalog, List<Expression> parameters, SqlTimeZone zone) {
        this.targetCatalog = targetCatalog;
        this.context = new BindingContext(catalog, parameters, zone);
    }

    /** Binds a statement in the time zone UTC. */
    public static BoundStatement bind(Catalog catalog, ParsedStatement parsed, List<Literal> parameterValues) {
        return bind(catalog, parsed, parameterValues, SqlTimeZone.UTC);
    }

    /**
     * Binds a statement with a value for each parameter. A value of type UNKNOWN is text whose type the context decides.
     * The result columns have the kinds that {@link #describe} reports, but a numeric's scale may depend on the values.
     */
    public static BoundStatement bind(
            Catalog catalog, ParsedStatement parsed, List<Literal> parameterValues, SqlTimeZone zone) {
        return bind(catalog, catalog, parsed, parameterValues, zone);
    }

    /** Resolves the table that the statement writes in {@code targetCatalog}, and the names of its query in {@code catalog}. */
    public static BoundStatement bind(
            Catalog catalog,
            Catalog targetCatalog,
            ParsedStatement parsed,
            List<Literal> parameterValues,
            SqlTimeZone zone) {
        List<Expression> parameters =
                parameterValues.stream().map(Constants::fromParameterValue).toList();
        return runBinder(catalog, targetCatalog, parameters, zone, binder -> binder.bindTopLevel(parsed));
    }

    /** Binds the CREATE of view {@code name}, and returns that view, with {@code zone} only if its plan depends on that. */
    public static CatalogView bindCreatedView(Catalog catalog, ParsedStatement parsed, String name, SqlTimeZone zone) {
        return runBinder(catalog, catalog, List.of(), zone, binder -> {
            Statement.ChangeCatalog change =
                    (Statement.ChangeCatalog) binder.bindTopLevel(parsed).statement();
            return ((CatalogView) requireNonNull(change.catalog()).getRelation(name))
                    .withZone(binder.context.findUsedZone());
        });
    }

    /** Applies {@code action} to a new binder. If it exceeds a limit, each further {@link GuardMode} is tried on the statement, then on its plain views too. */
    private static <T> T runBinder(
            Catalog catalog,
            Catalog targetCatalog,
            List<Expression> parameters,
            SqlTimeZone zone,
            Function<Binder, T> action) {
        Iterator<GuardMode> modes = EnumSet.allOf(GuardMode.class).iterator();
        GuardMode mode = modes.next();
        GuardMode viewMode = mode;
        Map<Integer, LogicalPlan> viewPlans = Map.of();
        while (true) {
            Binder binder = new Binder(catalog, targetCatalog, parameters, zone);
            binder.context.setGuardMode(mode, viewPlans);
            try {
                return action.apply(binder);
            } catch (LockstepException failure) {
                boolean isModeExhausted = viewMode == mode;
                if (failure.getCode() != ErrorCode.LIMIT_EXCEEDED || (isModeExhausted && !modes.hasNext())) {
                    throw failure;
                }
                mode = isModeExhausted ? modes.next() : mode;
                if (!isModeExhausted || !binder.context.hasGuardedSubquery()) {
                    viewMode = mode;
                    viewPlans = UnguardedViews.bindPlans(catalog, binder.context.getReferencedRelationIds(), mode);
                    if (viewPlans.isEmpty() && !binder.context.hasGuardedSubquery()) {
                        throw failure;
                    }
                }
            }
        }
    }

    /** Returns {@code view} with the plan, the column types and the dependencies of {@code queryText}. Its columns get the query's names. */
    static CatalogView bindViewText(Catalog catalog, CatalogView view, String queryText, SqlTimeZone defaultZone) {
        QuerySyntax query =
                ((QueryStatement) SqlParser.parse(queryText).getFirst().syntax()).query();
        StatementSyntax.CreateView create = new StatementSyntax.CreateView(
                view.name(), view.materialized(), false, false, List.of(), Map.of(), query, queryText);
        Supplier<CatalogView> binding = () -> runBinder(
                catalog,
                catalog,
                List.of(),
                Objects.requireNonNullElse(view.zone(), defaultZone),
                binder -> new SchemaBinder(binder.context, binder.access)
                        .bindView(create)
                        .withZone(binder.context.findUsedZone()));
        CatalogView bound;
        try {
            bound = binding.get();
        } catch (LockstepException _) {
            // An earlier release may have created the view.
            bound = LenientBinding.callLeniently(binding);
        }
        return view.withBinding(bound).withText(queryText, bound.dependencyIds());
    }

    /** Returns the AFTER of a statement's feed without resolving its views, or null if it has none. */
    public static @Nullable Cursor findFeedCursor(
            StatementSyntax syntax, List<Literal> parameterValues, SqlTimeZone zone) {
        List<Expression> parameters =
                parameterValues.stream().map(Constants::fromParameterValue).toList();
        return switch (syntax) {
            case SubscribeSyntax subscribe ->
                new RowExpressionBinder(new BindingContext(Catalog.EMPTY, parameters, zone))
                        .evaluateCursor(subscribe.after(), "AFTER");
            case DeclareSyntax declare -> findFeedCursor(declare.source(), parameterValues, zone);
            case CopyToSyntax copy -> findFeedCursor(copy.source(), parameterValues, zone);
            default -> null;
        };
    }

    /** Returns the AS OF of a statement's query without resolving its relations, or null if it has none. */
    public static @Nullable Long findAsOfTimestamp(
            StatementSyntax syntax, List<Literal> parameterValues, SqlTimeZone zone) {
        List<Expression> parameters =
                parameterValues.stream().map(Constants::fromParameterValue).toList();
        return switch (syntax) {
            case QueryStatement query ->
                new RowExpressionBinder(new BindingContext(Catalog.EMPTY, parameters, zone))
                        .evaluateTimestamp(query.asOf(), "AS OF");
            case StatementSyntax.CreateTableAsSyntax create -> findAsOfTimestamp(create.query(), parameterValues, zone);
            case InsertSyntax insert
            when insert.source() != null -> findAsOfTimestamp(insert.source(), parameterValues, zone);
            case DeclareSyntax declare -> findAsOfTimestamp(declare.source(), parameterValues, zone);
            case CopyToSyntax copy -> findAsOfTimestamp(copy.source(), parameterValues, zone);
            default -> null;
        };
    }

    /** Infers the types of the parameters that {@code declaredTypes} omits or gives as UNKNOWN, and of the result. */
    public static StatementDescription describe(Catalog catalog, ParsedStatement parsed, List<DataType> declaredTypes) {
        return describe(catalog, catalog, parsed, declaredTypes);
    }

    /** Like {@link #describe(Catalog, ParsedStatement, List)}, with the written table in {@code targetCatalog}. */
    public static StatementDescription describe(
            Catalog catalog, Catalog targetCatalog, ParsedStatement parsed, List<DataType> declaredTypes) {
        List<DataType> paddedTypes = new ArrayList<>(declaredTypes);
        paddedTypes.addAll(
                Collections.nCopies(Math.max(0, parsed.parameterCount() - declaredTypes.size()), DataType.UNKNOWN));
        List<DataType> types = !paddedTypes.contains(DataType.UNKNOWN)
                ? paddedTypes
                : ParameterUses.inferTypes(
                        paddedTypes,
                        separatedIndexes -> runBinder(
                                catalog, targetCatalog, createParameters(paddedTypes), SqlTimeZone.UTC, inference -> {
                                    inference.context.getParameterUses().separateUses(separatedIndexes);
                                    inference.bindTopLevel(parsed);
                                    return inference.context.getParameterUses();
                                }));
        return runBinder(catalog, targetCatalog, createParameters(types), SqlTimeZone.UTC, binder -> {
            Statement statement = binder.bindTopLevel(parsed).statement();
            return new StatementDescription(
                    types,
                    statement.getResultColumns(),
                    statement instanceof Statement.Subscribe
                            || !binder.context.getReferencedRelationIds().isEmpty());
        });
    }

    /** Binds the row filter of a feed: a predicate over the view's columns, without subqueries and {@code now()}. */
    public static Expression bindRowFilter(CatalogRelation view, String predicateText) {
        return bindRowFilter(view, predicateText, SqlTimeZone.UTC);
    }

    private static Expression bindRowFilter(CatalogRelation view, String predicateText, SqlTimeZone zone) {
        RowExpressionBinder binder = new RowExpressionBinder(
                new BindingContext(Catalog.EMPTY, List.of(), zone), view.columns(), List.of(view.name()));
        Expression predicate = binder.bindPredicate(SqlParser.parseExpression(predicateText));
        if (Expressions.containsNow(predicate)) {
            throw SqlErrors.createUnsupported("now() in a row filter");
        }
        return predicate;
    }

    private static List<Expression> createParameters(List<DataType> types) {
        return IntStream.range(0, types.size())
                .<Expression>mapToObj(index -> new Parameter(index, types.get(index)))
                .toList();
    }

    private BoundStatement bindTopLevel(ParsedStatement parsed) {
        if (parsed.parameterCount() > 0 && parsed.syntax() instanceof SchemaChange) {
            throw SqlErrors.createUnsupported("a parameter in a definition");
        }
        Statement statement;
        try {
            statement = requireNonNullElseGet(
                    SetConfigBinder.findStatement(parsed.syntax(), context), () -> bindStatement(parsed.syntax()));
        } catch (StackOverflowError error) {
            // Views, common tables and subqueries multiply each other's depth, which no single limit sees in advance.
            throw SqlErrors.createTooDeep(error);
        }
        if (context.getAdHocConstruct() != null && parsed.syntax() instanceof SchemaChange) {
            throw SqlErrors.createUnsupported(context.getAdHocConstruct() + " in a definition");
        }
        context.getReferencedRelationIds().forEach(id -> access.requireGrant(Privilege.READ, id));
        return access.attachTo(statement, context.readsSystemView(), context.readsOnlyStatus());
    }

    private Statement bindStatement(StatementSyntax syntax) {
        return switch (syntax) {
            case SessionCommand command -> command.statement();
            case StatementSyntax.ValidatedCommand command -> {
                command.queries()
                        .forEach(query -> QueryBinder.bind(
                                query, new BindingContext(context.getCatalog(), List.of(), SqlTimeZone.UTC)));
                yield command.statement();
            }
            case QueryStatement query -> bindSelect(query);
            case SubscribeSyntax subscribe -> bindSubscribe(subscribe);
            case DeclareSyntax declare ->
                new Statement.DeclareCursor(declare.cursorName(), declare.withHold(), bindStatement(declare.source()));
            case ExplainSyntax explain -> {
                BoundQuery query = QueryBinder.bind(explain.query(), context);
                var explanation = new Statement.ExplainQuery(query.getVisiblePlan(), query.getColumns());
                yield explain.analyzes()
                        ? new Statement.AnalyzeQuery(
                                explanation,
                                new Statement.Select(query.plan(), query.getColumns(), query.ordering(), null))
                        : explanation;
            }
            case ExplainViewSyntax explain -> bindExplainView(explain.viewName(), explain.analyzes());
            case CopyToSyntax copy -> {
                Statement source = bindStatement(copy.source());
                yield new Statement.CopyTo(
                        source, CopyOptionsBinder.bind(copy.options(), source.getResultColumns(), false));
            }
            case CopyFromSyntax copy -> new WriteBinder(context, targetCatalog, access).bindCopyFrom(copy);
            case InsertSyntax insert -> new WriteBinder(context, targetCatalog, access).bindInsert(insert);
            case UpdateSyntax update -> new WriteBinder(context, targetCatalog, access).bindUpdate(update);
            case DeleteSyntax delete -> new WriteBinder(context, targetCatalog, access).bindDelete(delete);
            case TruncateSyntax truncate -> new WriteBinder(context, targetCatalog, access).bindTruncate(truncate);
            case StatementSyntax.CreateTableAsSyntax create -> {
                access.requireGrant(Privilege.ADMIN, Grant.ALL_RELATIONS);
                yield TableBinder.bindTableAs(create, bindSelect(create.query()), context);
            }
            case StatementSyntax.CreateSnapshotSyntax create -> {
                access.requireGrant(Privilege.ADMIN, Grant.ALL_RELATIONS);
                Options options = new Options(create.options());
                Duration retention = options.takeDuration("retention");
                options.checkAllTaken();
                yield new Statement.CreateSnapshot(create.name(), create.ifNotExists(), retention);
            }
            case StatementSyntax.DropSnapshotSyntax drop -> {
                access.requireGrant(Privilege.ADMIN, Grant.ALL_RELATIONS);
                yield new Statement.DropSnapshot(drop.name(), drop.ifExists());
            }
            case SchemaChange change -> new SchemaBinder(context, access).bind(change);
            case AccessChange change -> new UserBinder(context.getCatalog(), access).bind(change);
        };
    }

    private Statement.Select bindSelect(QueryStatement syntax) {
        BoundQuery query = QueryBinder.bind(syntax.query(), context);
        Long asOfTimestamp = new RowExpressionBinder(context).evaluateTimestamp(syntax.asOf(), "AS OF");
        return new Statement.Select(query.plan(), query.getColumns(), query.ordering(), asOfTimestamp);
    }

    private Statement bindSubscribe(SubscribeSyntax syntax) {
        Options options = new Options(syntax.options());
        List<Statement.SubscribedView> views = new ArrayList<>();
        for (String name : new LinkedHashSet<>(syntax.viewNames())) {
            CatalogView view = getReadableView(name);
            String filter = options.takeText("filter." + name);
            views.add(new Statement.SubscribedView(
                    view, filter == null ? null : bindRowFilter(view, filter, context.getZone())));
        }
        long minIntervalMillis = options.takeNonNegativeInteger("min_interval_ms", 0);
        options.checkAllTaken();
        return new Statement.Subscribe(
                views, new RowExpressionBinder(context).evaluateCursor(syntax.after(), "AFTER"), minIntervalMillis);
    }

    private Statement bindExplainView(@Nullable String viewName, boolean analyzes) {
        if (viewName == null) {
            access.requireGrant(Privilege.READ, Grant.ALL_RELATIONS);
        }
        return new Statement.ExplainView(viewName == null ? null : getReadableView(viewName), analyzes);
    }

    private CatalogView getReadableView(String name) {
        CatalogView view = context.getCatalog().getMaterializedView(name);
        access.requireGrant(Privilege.READ, view.id());
        return view;
    }
}
