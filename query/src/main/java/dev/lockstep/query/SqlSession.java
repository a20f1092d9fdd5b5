package dev.lockstep.query;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElseGet;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import dev.lockstep.core.Cursor;
import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.WorkBudget;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.expression.Expressions;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogTable;
import dev.lockstep.plan.logical.LogicalPlan;
import dev.lockstep.plan.logical.LogicalPlans;
import dev.lockstep.query.StatementResult.Command;
import dev.lockstep.query.StatementResult.Rows;
import dev.lockstep.query.StatementResult.Write;
import dev.lockstep.query.budget.QueryMemory;
import dev.lockstep.query.budget.QueryResources;
import dev.lockstep.query.read.ClusterTables;
import dev.lockstep.query.read.Explainer;
import dev.lockstep.query.read.QueryRunner;
import dev.lockstep.query.read.TextRows;
import dev.lockstep.query.write.CopyWriter;
import dev.lockstep.query.write.PendingStatement;
import dev.lockstep.query.write.PendingWrites;
import dev.lockstep.query.write.WriteTranslator;
import dev.lockstep.sql.SqlErrors;
import dev.lockstep.sql.binder.Binder;
import dev.lockstep.sql.parser.ParsedStatement;
import dev.lockstep.sql.parser.SqlParser;
import dev.lockstep.sql.query.SessionVariables;
import dev.lockstep.sql.query.TransactionTime;
import dev.lockstep.sql.statement.Statement;
import dev.lockstep.sql.statement.Statement.Select;
import dev.lockstep.sql.statement.StatementDescription;
import dev.lockstep.sql.syntax.StatementSyntax;
import dev.lockstep.sql.system.LiveTables;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs one connection's statements. Its methods block, and only {@link #cancel} and {@link #cancelAll} may be called concurrently.
 *
 * <p>As in PostgreSQL, statements outside a block form an implicit transaction that {@link #sync} commits. A failure
 * rolls an implicit transaction back, and leaves a block {@link TransactionStatus#FAILED}.
 *
 * <p>The outcomes of consecutive writes stay open until the caller needs them, another statement runs, or the transaction
 * commits. Any of those throws the error of the first write that has failed.
 */
public final class SqlSession {
    /** A transaction keeps the syntax tree and the bound form of its DDL. */
    private static final long DDL_BYTES_PER_CHARACTER = 64;

    /** A text up to this length, such as a ROLLBACK, is parsed without a timeout. */
    private static final int MAX_UNTIMED_TEXT_LENGTH = 256;

    /** Lets the DDL statements of a transaction share their copy of the settings. */
    private static final Interner<Map<String, String>> VARIABLE_SETS = Interners.newWeakInterner();

    private final Backend backend;
    private final Login login;
    private final Waiter waiter;
    private final SessionSettings settings = new SessionSettings();
    private final SessionBinder binder;
    private final PendingWrites writes;
    private final QueryMemory.Reservation pendingDdlMemory;
    private final QueryMemory.Reservation savepointMemory;
    private Consumer<Boolean> endHandler = _ -> {};
    private LongConsumer savepointRollbackHandler = _ -> {};
    private long savepointCount;
    private long transactionCount;

    /** The version of the cached catalog when the open transaction began. */
    private long firstCatalogVersion;

    private @Nullable SessionTransaction transaction;
    private TransactionStatus status = TransactionStatus.IDLE;
    private long lastCommitTimestamp;
    private int commitCount;
    private long lastReadTimestamp;
    private boolean isLastReadAsOf;
    private long seenTimestamp;
    private long feedTimestamp;

    /** Whether the open transaction has created or dropped a named snapshot, which its failure does not undo. */
    private boolean hasChangedSnapshots;

    /** Whether a statement is parsed but not yet executed. Its timeout then lasts into the execution. */
    private boolean isPreparing;

    /** Opens a session of the user who has {@code userName} in the cached catalog, for a caller that needs no credentials. */
    public SqlSession(Backend backend, String userName) {
        this(backend, userName, QueryResources.PROCESS);
    }

    public SqlSession(Backend backend, String userName, QueryResources resources) {
        this(backend, Login.forCurrentUser(userName, backend.getCachedCatalog()), resources);
    }

    public SqlSession(Backend backend, Login login) {
        this(backend, login, QueryResources.PROCESS);
    }

    private SqlSession(Backend backend, Login login, QueryResources resources) {
        this.waiter = new Waiter(resources, login.userName(), this::checkUserExists);
        this.backend = backend;
        this.login = login;
        this.pendingDdlMemory = waiter.openHeapReservation();
        this.savepointMemory = waiter.openHeapReservation();
        this.binder = new SessionBinder(backend, waiter, login, settings);
        this.writes = new PendingWrites(backend, waiter, this::openTransaction);
    }

    public TransactionStatus getTransactionStatus() {
        return status;
    }

    public String getUserName() {
        return login.userName();
    }

    public Login getLogin() {
        return login;
    }

    /** Returns the means to block on behalf of the current statement, subject to its cancellation and timeout. */
    public Waiter getWaiter() {
        return waiter;
    }

    /** Restarts the timeout, before more rows of an open result are read. */
    public void restartStatementTimer() {
        if (!isPreparing) {
            waiter.beginStatement(settings.getStatementTimeoutMillis());
        }
    }

    /** Tells {@code handler} at the end of each transaction whether it has committed. */
    public void setTransactionEndHandler(Consumer<Boolean> handler) {
        endHandler = handler;
    }

    /** At a ROLLBACK TO, tells {@code handler} the value that {@link #getSavepointCount} had before that savepoint. */
    public void setSavepointRollbackHandler(LongConsumer handler) {
        savepointRollbackHandler = handler;
    }

    /** Returns the number of savepoints that the session has ever created. */
    public long getSavepointCount() {
        return savepointCount;
    }

    public SessionSettings getSettings() {
        return settings;
    }

    /** Returns the timestamp of the last transaction with writes or DDL, or 0. */
    public long getLastCommitTimestamp() {
        return lastCommitTimestamp;
    }

    /** Returns the number of committed transactions that had writes or DDL, and of created or dropped snapshots. */
    public int getCommitCount() {
        return commitCount;
    }

    /** Returns the timestamp of the last read, or 0. */
    public long getLastReadTimestamp() {
        return lastReadTimestamp;
    }

    /** Returns the cursor of the timestamp of the last read or commit, or null for 0. */
    public @Nullable Cursor findCursor(long timestamp) {
        if (timestamp == 0) {
            return null;
        }
        // A commit has succeeded at this point, so a cancellation or the statement's timeout must not fail its reply.
        return backend.fetchReadCursor(timestamp, isLastReadAsOf && timestamp != lastCommitTimestamp)
                .join();
    }

    /** Like {@link #observeTimestamp}, for a feed's event, which may be newer than the snapshot of the open block. */
    public void observeFeedTimestamp(long timestamp) {
        feedTimestamp = Math.max(feedTimestamp, timestamp);
        observeTimestamp(timestamp);
    }

    /** Returns the timestamp below which no later read goes. */
    public long getSeenTimestamp() {
        return seenTimestamp;
    }

    /** Keeps later reads at or above a timestamp that the connection has delivered by other means. */
    public void observeTimestamp(long timestamp) {
        seenTimestamp = Math.max(seenTimestamp, timestamp);
    }

    /** Parses a text under the limits of a statement. The caller reserves the memory of what it keeps. */
    public ParsedScript parseScript(String text) {
        Supplier<ParsedScript> parser =
                () -> new ParsedScript(SqlParser.parse(text), WorkBudget.getCurrentRetainedBytes());
        return text.length() <= MAX_UNTIMED_TEXT_LENGTH ? runWithoutTimeout(parser) : runPreparation(parser);
    }

    /** Resolves parameter types and result columns. A declared type of UNKNOWN is inferred. */
    public PreparedStatement prepare(ParsedStatement parsed, List<DataType> declaredTypes) {
        Supplier<PreparedStatement> describer = () -> {
            openTransaction().refreshCatalog(parsed);
            long cachedVersion = backend.getCachedCatalog().getVersion();
            StatementDescription description = describeStatement(parsed, declaredTypes);
            // The client converts its parameters and results by these types, which another gateway may have changed.
            if (description.readsRelations()
                    && takesNewSnapshot(parsed)
                    && fetchExecutionCatalog(parsed).getVersion() != cachedVersion) {
                description = describeStatement(parsed, declaredTypes);
            }
            return new PreparedStatement(
                    parsed,
                    declaredTypes,
                    description.parameterTypes(),
                    description.resultColumns(),
                    backend.getCachedCatalog().getVersion(),
                    transactionCount);
        };
        return isPlainRollback(parsed) ? runWithoutTimeout(describer) : runPreparation(describer);
    }

    /** Returns whether an execution of the statement would choose a new timestamp. */
    private boolean takesNewSnapshot(ParsedStatement parsed) {
        return !(parsed.syntax() instanceof StatementSyntax.SchemaChange)
                && openTransaction().findSnapshot() == null
                && binder.findAsOfTimestamp(parsed, List.of()) == null;
    }

    /** Returns a catalog that is as fresh as the statement's execution requires. A freshness bound does not apply to AS OF. */
    private Catalog fetchExecutionCatalog(ParsedStatement parsed) {
        return parsed.isQuery() && !binder.hasAsOfParameter(parsed)
                ? binder.fetchCatalog(settings.getReadOptions(seenTimestamp), 0)
                : waiter.await(backend.fetchCatalog());
    }

    /** Describes a query against the catalog of the transaction's snapshot, as {@link SnapshotBinder} will bind it. */
    private StatementDescription describeStatement(ParsedStatement parsed, List<DataType> declaredTypes) {
        PendingCatalog pendingCatalog = openTransaction().findPendingCatalog();
        Snapshot snapshot = openTransaction().findSnapshot();
        if (snapshot == null || (pendingCatalog != null && !snapshot.isAsOf()) || !parsed.hasQuery()) {
            return binder.describe(pendingCatalog, parsed, declaredTypes);
        }
        try {
            return Binder.describe(snapshot.catalog(), binder.getTargetCatalog(pendingCatalog), parsed, declaredTypes);
        } catch (LockstepException _) {
            // The query may name a newer relation, which only an execution in this transaction must refuse.
            return binder.describe(pendingCatalog, parsed, declaredTypes);
        }
    }

    public StatementResult execute(PreparedStatement prepared, List<Literal> values) {
        StatementResult result = execute(prepared.parsed(), values, prepared);
        if (result instanceof Rows rows && !prepared.describesColumns(rows.columns())) {
            rows.cursor().close();
            abort();
            throw new LockstepException(ErrorCode.FEATURE_NOT_SUPPORTED, PreparedStatement.CHANGED_RESULT_MESSAGE);
        }
        return result;
    }

    public StatementResult execute(ParsedStatement parsed, List<Literal> values) {
        return execute(parsed, values, null);
    }

    private StatementResult execute(
            ParsedStatement parsed, List<Literal> values, @Nullable PreparedStatement prepared) {
        Supplier<StatementResult> action = () -> dispatch(parsed, values, prepared);
        return isPlainRollback(parsed) ? runWithoutTimeout(action) : runStatement(action);
    }

    /** Runs the query of a cursor or of a COPY TO, as {@link StatementResult.Protocol} returned it. */
    public Rows executeSelect(Select select) {
        return runStatement(() -> runSelect(select, settings.getReadOptions(seenTimestamp)));
    }

    /**
     * Like {@link #executeSelect}, for a cursor that outlives its transaction. If the cursor is still open at the commit, an
     * error of the query fails the commit.
     */
    public Rows executeHeldSelect(Select select) {
        return runStatement(() -> {
            ReadOptions options = settings.getReadOptions(seenTimestamp);
            LockstepException error =
                    HeldCursor.findError(runSelect(select, options).cursor());
            QueryMemory.Reservation catalogMemory = waiter.openHeapReservation();
            catalogMemory.resize(getSnapshotOrConstant().getStoredCatalogBytes());
            Rows rows;
            try {
                rows = runSelect(select, options);
            } catch (RuntimeException failure) {
                catalogMemory.close();
                throw failure;
            }
            HeldCursor cursor = new HeldCursor(rows.cursor(), error, catalogMemory);
            openTransaction().addHeldCursor(cursor);
            return new Rows(rows.tag(), rows.columns(), cursor);
        });
    }

    /** Runs SELECT statements at one timestamp and returns it. {@code handler} reads each result, in order. */
    public long executeQueries(List<String> queries, ReadOptions options, Consumer<Rows> handler) {
        binder.setRequestMinTimestamp(options.minTimestamp());
        Snapshot snapshot = null;
        for (String query : queries) {
            snapshot = runStatement(() -> {
                Select select = openTransaction().findSnapshot() == null
                        ? bindFirstSelect(queries, options)
                        : bindSelect(query, options, false);
                Snapshot acquired = acquireSnapshot(select, options);
                readResult(runSelect(select, options), handler);
                return acquired;
            });
        }
        long timestamp = (snapshot != null
                        ? snapshot
                        : runStatement(() -> openTransaction().acquireSnapshot(options)))
                .timestamp();
        sync();
        return timestamp;
    }

    /**
     * Runs a script as one simple query and commits it. {@code handler} reads each result's rows, in order.
     *
     * @return the row count of each INSERT, UPDATE and DELETE
     */
    public List<Long> executeScript(String script, Consumer<Rows> handler) {
        List<PendingStatement> scriptWrites = new ArrayList<>();
        ParsedScript parsedScript = parseScript(script);
        try (QueryMemory.Reservation reservation = waiter.openHeapReservation()) {
            for (ParsedStatement parsed : parsedScript.statements()) {
                runStatement(() -> {
                    reservation.resize(parsedScript.sizeBytes());
                    if (parsed.syntax() instanceof StatementSyntax.SessionCommand(Statement.CreateSavepoint _)) {
                        throw SqlErrors.createUnsupported("SAVEPOINT outside a PostgreSQL connection");
                    }
                    switch (dispatch(parsed, List.of(), null)) {
                        case Command _ -> {}
                        case Write write -> scriptWrites.add(write.statement());
                        case Rows rows -> readResult(rows, handler);
                        default ->
                            throw LockstepException.format(
                                    ErrorCode.FEATURE_NOT_SUPPORTED,
                                    "\"%s\" needs a PostgreSQL connection",
                                    parsed.text());
                    }
                    return this;
                });
            }
        }
        sync();
        resolveWrites();
        return scriptWrites.stream()
                .map(write -> requireNonNull(write.findRowCount()))
                .toList();
    }

    private static void readResult(Rows rows, Consumer<Rows> handler) {
        try (var _ = rows.cursor()) {
            handler.accept(rows);
        }
    }

    /** Commits the implicit transaction, if one is open. */
    public void sync() {
        isPreparing = false;
        if (status == TransactionStatus.IDLE && transaction != null) {
            runStatement(this::commit);
        }
    }

    /** Determines the outcomes of all writes so far. Unlike a commit, this reads the rows that they name. */
    public void resolveWrites() {
        if (transaction != null) {
            runStatement(() -> {
                writes.resolveStatements();
                return this;
            });
        }
    }

    /** Like {@link #abort()}, and returns the error of an earlier write whose outcome was open, or else {@code failure}. */
    public RuntimeException abort(RuntimeException failure) {
        boolean hasEffect = hasChangedSnapshots;
        boolean hasInheritedCopy = transaction != null && transaction.hasCopyAtInheritedAsOf();
        RuntimeException reported = abortAfterWrites(failure);
        if (hasInheritedCopy
                && reported instanceof LockstepException conflict
                && conflict.getCode() == ErrorCode.SERIALIZATION_FAILURE) {
            reported = new LockstepException(
                    conflict.getCode(),
                    conflict.getMessage()
                            + ". If it may destroy rows that are newer than its AS OF, add AS OF to each query that it copies",
                    conflict);
        }
        return hasEffect
                ? CommitFailures.createPartialFailure(
                        "the transaction has created or dropped a snapshot", LockstepException.from(reported))
                : reported;
    }

    private RuntimeException abortAfterWrites(RuntimeException failure) {
        try {
            waiter.runComputation(
                    () -> {
                        writes.resolveStatements();
                        return this;
                    },
                    _ -> {});
            return failure;
        } catch (LockstepException earlierFailure) {
            return earlierFailure;
        } finally {
            abort();
        }
    }

    /** Records a failure that the session did not throw itself, such as one from a cursor or a COPY's input. */
    public void abort() {
        isPreparing = false;
        waiter.clearCancellation();
        boolean isInBlock = status != TransactionStatus.IDLE;
        if (!isInBlock || transaction == null || !transaction.suspendAfterFailure()) {
            endTransaction(false);
        }
        status = isInBlock ? TransactionStatus.FAILED : TransactionStatus.IDLE;
    }

    /** Rolls back whatever is open, and frees its memory. */
    public void close() {
        status = TransactionStatus.IDLE;
        abort();
    }

    /** Makes the running statement, or else the next, fail with QUERY_CANCELED. */
    public void cancel() {
        waiter.cancel();
    }

    /** Makes the running statement and every later one fail with QUERY_CANCELED, once the client is gone. */
    public void cancelAll() {
        waiter.cancelAll();
    }

    private void checkUserExists() {
        Catalog cached = backend.getCachedCatalog();
        login.getUser(cached.findUser(login.userName()) != null ? cached : waiter.await(backend.fetchCatalog()));
    }

    private <T> T runPreparation(Supplier<T> action) {
        T result = runStatement(action);
        isPreparing = true;
        return result;
    }

    private <T> T runStatement(Supplier<T> action) {
        restartStatementTimer();
        return runAction(action);
    }

    private <T> T runWithoutTimeout(Supplier<T> action) {
        waiter.beginStatement(0);
        return runAction(action);
    }

    /** Returns whether the statement is a ROLLBACK that need not wait for the outcomes of earlier writes. */
    private boolean isPlainRollback(ParsedStatement parsed) {
        return parsed.syntax() instanceof StatementSyntax.SessionCommand(Statement.Rollback _)
                && !writes.hasOpenStatements();
    }

    private <T> T runAction(Supplier<T> action) {
        isPreparing = false;
        try {
            return waiter.runStatement(() -> ScopedValue.where(
                            TransactionTime.CURRENT, () -> openTransaction().getNowTimestamp())
                    .call(() -> SessionVariables.runWithValues(
                            this::getVariables,
                            () -> LiveTables.runWithSource(new ClusterTables(backend, waiter), action))));

        } catch (RuntimeException failure) {
            throw abort(failure);
        }
    }

    /** {@code prepared} has the types to which {@code values} were converted, unless it is null. */
    private StatementResult dispatch(
            ParsedStatement parsed, List<Literal> values, @Nullable PreparedStatement prepared) {
        if (status == TransactionStatus.FAILED) {
            return endFailedBlock(parsed);
        }
        SessionTransaction current = openTransaction();
        SnapshotBinder snapshotBinder = new SnapshotBinder(backend, waiter, binder, current, parsed, values);
        Statement statement = snapshotBinder.bindStatement();
        if (!(statement instanceof Statement.Insert
                || statement instanceof Statement.Update
                || statement instanceof Statement.Delete
                || statement instanceof Statement.Truncate
                || statement instanceof Statement.Commit)) {
            writes.resolveStatements();
        }
        if (SnapshotBinder.findQuery(statement) != null) {
            boolean storesResult =
                    statement instanceof Statement.InsertSelect || statement instanceof Statement.CreateTableAs;
            statement = snapshotBinder.rebindQuery(
                    statement,
                    storesResult ? settings.getStrictReadOptions() : settings.getReadOptions(seenTimestamp),
                    current.findSnapshot() == null);
            Snapshot snapshot = current.findSnapshot();
            if (snapshot != null && prepared != null) {
                checkParameterTypes(prepared, snapshot);
            }
        } else if (!parsed.isWrite() && !(statement instanceof Statement.ChangeCatalog)) {
            statement = binder.lastStatementNamesRelations()
                    ? snapshotBinder.rebindWithoutSnapshot(statement, settings.getStrictReadOptions())
                    : statement;
            SnapshotBinder.listSubscribedViews(statement)
                    .forEach(view -> current.checkReadable(view.plan(), binder.getLastCatalog()));
        }
        if (prepared != null && (parsed.isWrite() || SnapshotBinder.findQuery(statement) != null)) {
            checkConcurrentTypeChange(prepared);
        }
        if (parsed.isWrite()
                || statement instanceof Statement.ChangeCatalog
                || SnapshotBinder.findQuery(statement) != null) {
            settings.fixTransactionModes();
        }
        if (parsed.isWrite()) {
            current.addWrite(statement, parsed);
        }
        return switch (statement) {
            case Select select -> runSelect(select, settings.getReadOptions(seenTimestamp));
            case Statement.Insert insert -> new Write(insertRows(insert));
            case Statement.InsertSelect insert ->
                new Write(insertResult(insert.table(), insert.query(), insert.onConflict()));
            case Statement.CreateTableAs create -> createTableAs(create, parsed.text());
            case Statement.Update update -> new Write(updateRows(update));
            case Statement.Delete delete -> new Write(deleteRows(delete));
            case Statement.Truncate truncate -> truncateTables(truncate);
            case Statement.CopyFrom copy ->
                new StatementResult.CopyIn(copy, new CopyWriter(copy, current.openWrites(), current::getNowTimestamp));
            case Statement.ChangeCatalog _ -> {
                Statement.ChangeCatalog change = changeCatalog(parsed, values);
                yield new Command(change.commandTag(), change.notices());
            }
            case Statement.ExplainQuery explain -> new Explainer(backend, waiter).explainQuery(explain);
            case Statement.AnalyzeQuery analyze ->
                new Explainer(backend, waiter)
                        .analyzeQuery(
                                analyze.explanation(),
                                () -> runSelect(analyze.query(), settings.getReadOptions(seenTimestamp)));
            case Statement.ExplainView explain -> new Explainer(backend, waiter).explainView(explain);
            case Statement.CreateSnapshot create ->
                prepareSnapshotCommand().createSnapshot(create, timestamp -> {
                    lastReadTimestamp = timestamp;
                    isLastReadAsOf = false;
                    observeTimestamp(timestamp);
                });
            case Statement.DropSnapshot drop -> prepareSnapshotCommand().dropSnapshot(drop);
            case Statement.Begin begin -> beginBlock(begin);
            case Statement.SetTransactionModes set -> applyModes(set.modes(), "SET");
            case Statement.Commit _ -> commit();
            case Statement.Rollback _ -> rollBack();
            case Statement.CreateSavepoint(String name) -> {
                getBlock("SAVEPOINT").addSavepoint(name, savepointCount++);
                yield new Command("SAVEPOINT");
            }
            case Statement.ReleaseSavepoint(String name) -> {
                getBlock("RELEASE SAVEPOINT").releaseSavepoint(name);
                yield new Command("RELEASE");
            }
            case Statement.RollbackToSavepoint(String name) -> rollBackToSavepoint(name);
            case Statement.SetRole(String name) -> {
                if (name != null && !name.equals(login.userName())) {
                    throw SqlErrors.createUnsupported("SET ROLE to another user");
                }
                yield new Command("SET");
            }
            case Statement.NoOperation(String tag) -> new Command(tag);
            case Statement.SetConfig(Statement.SetVariable set, String columnName) -> {
                settings.setValue(set.name(), set.value(), set.isLocal());
                yield TextRows.create("SELECT", columnName, List.of(settings.getValue(set.name())));
            }
            case Statement.SetVariable set -> {
                settings.setValue(set.name(), set.value(), set.isLocal());
                yield new Command(set.value() == null ? "RESET" : "SET");
            }
            case Statement.ShowVariable show -> TextRows.create("SHOW", show.name(), List.of(getVariable(show.name())));
            default -> new StatementResult.Protocol(statement);
        };
    }

    /** A query may be bound against an earlier catalog than it was described by. Under a later one it keeps its types, as in PostgreSQL. */
    private void checkParameterTypes(PreparedStatement prepared, Snapshot snapshot) {
        boolean isEarlier = openTransaction().findPendingCatalog() == null
                && binder.getLastCatalogVersion() < prepared.catalogVersion();
        String change = isEarlier || snapshot.hasRestoredRelations()
                ? prepared.findChangedParameter(binder.getLastCatalog(), binder.getLastTargetCatalog())
                : null;
        if (change == null) {
            return;
        }
        if (snapshot.isAsOf()) {
            throw LockstepException.format(
                    ErrorCode.FEATURE_NOT_SUPPORTED,
                    "%s at the AS OF timestamp; cast it, or give the timestamp as a literal",
                    change);
        }
        throw LockstepException.format(
                settings.readsStrictly() ? ErrorCode.CATALOG_CONFLICT : ErrorCode.STALENESS_EXCEEDED,
                "%s at timestamp=%d; read at a later timestamp",
                change,
                snapshot.timestamp());
    }

    /** In PostgreSQL, the locks of a Parse keep other sessions from changing its parameters' types until its transaction ends. */
    private void checkConcurrentTypeChange(PreparedStatement prepared) {
        if (prepared.transactionIndex() != transactionCount
                || binder.getLastTargetCatalog().getVersion() == firstCatalogVersion) {
            return;
        }
        String change = prepared.findChangedParameter(binder.getLastCatalog(), binder.getLastTargetCatalog());
        if (change != null && !isChangedOnlyByOwnDdl(prepared)) {
            throw LockstepException.format(
                    ErrorCode.SERIALIZATION_FAILURE, "%s after concurrent DDL; prepare the statement again", change);
        }
    }

    private boolean isChangedOnlyByOwnDdl(PreparedStatement prepared) {
        PendingCatalog pending = openTransaction().findPendingCatalog();
        try {
            return pending != null
                    && (pending.getBase().getVersion() == firstCatalogVersion
                            || prepared.findChangedParameter(pending.getBase(), pending.getBase()) == null);
        } catch (LockstepException _) {
            // The statement names what only the transaction has created.
            return true;
        }
    }

    private Statement.ChangeCatalog changeCatalog(ParsedStatement parsed, List<Literal> values) {
        pendingDdlMemory.addBytes(
                DDL_BYTES_PER_CHARACTER * parsed.text().length() + WorkBudget.getCurrentRetainedBytes());
        // The commit may bind the statement again, after the session has changed its settings.
        var zone = settings.getTimeZone();
        Map<String, String> variables = VARIABLE_SETS.intern(getVariables());
        return openTransaction()
                .applyCatalogChange(catalog -> SessionVariables.runWithValues(
                        () -> variables, () -> binder.bindChange(catalog, parsed, values, zone)));
    }

    private SnapshotCommands prepareSnapshotCommand() {
        if (status != TransactionStatus.IDLE || openTransaction().hasChanges()) {
            throw new LockstepException(
                    ErrorCode.ACTIVE_TRANSACTION,
                    "CREATE SNAPSHOT and DROP SNAPSHOT cannot run inside a transaction block, or after uncommitted changes");
        }
        openTransaction().checkWritable();
        return new SnapshotCommands(
                backend.findSnapshotService()
                        .orElseThrow(() -> SqlErrors.createUnsupported("a snapshot outside a cluster")),
                waiter,
                binder.getLastAccessCheck(),
                () -> {
                    commitCount++;
                    hasChangedSnapshots = true;
                });
    }

    private PendingStatement insertResult(
            CatalogTable table, Select query, Statement.@Nullable ConflictAction onConflict) {
        PendingStatement statement =
                createTranslator().addInsert(table.definition(), openWriteSource(query), onConflict);
        guardConflictAction(table, onConflict);
        return statement;
    }

    private PendingStatement insertRows(Statement.Insert insert) {
        PendingStatement statement = createTranslator().addInsert(insert);
        guardConflictAction(insert.table(), insert.onConflict());
        return statement;
    }

    private void guardConflictAction(CatalogTable table, Statement.@Nullable ConflictAction onConflict) {
        if (onConflict != null && !WriteTranslator.hasOnlyIncrements(onConflict.assignments())) {
            openTransaction().requireCopiedRows(table);
        }
    }

    private RowCursor openWriteSource(Select query) {
        LogicalPlan plan = LogicalPlans.transform(
                query.plan(), node -> LogicalPlans.mapExpressions(node, TransactionTime::bindNow));
        RowCursor rows =
                runSelect(query.withPlan(plan), settings.getStrictReadOptions()).cursor();
        openTransaction().addCopySource(query);
        return rows;
    }

    private PendingStatement updateRows(Statement.Update update) {
        PendingStatement statement = createTranslator().addUpdate(update);
        if (!WriteTranslator.hasOnlyIncrements(update.assignments())) {
            openTransaction().requireCopiedRows(update.table());
        }
        return statement;
    }

    private PendingStatement deleteRows(Statement.Delete delete) {
        PendingStatement statement = createTranslator().addDelete(delete);
        openTransaction().requireCopiedRows(delete.table());
        return statement;
    }

    private Command truncateTables(Statement.Truncate truncate) {
        for (CatalogTable table : truncate.tables()) {
            if (openTransaction().isCopied(table)) {
                createTranslator().addDelete(new Statement.Delete(table, Expressions.TRUE, null));
            } else {
                createTranslator().addTruncate(table);
            }
            openTransaction().requireCopiedRows(table);
        }
        return new Command("TRUNCATE TABLE");
    }

    private Command createTableAs(Statement.CreateTableAs create, String text) {
        try (RowCursor rows = create.withData() ? openWriteSource(create.query()) : null) {
            Statement.ChangeCatalog change =
                    changeCatalog(new ParsedStatement(create.definition(), text, 0), List.of());
            if (rows != null) {
                openTransaction().requireSameCreation(change);
            }
            if (rows == null || change.catalog() == null) {
                return new Command("CREATE TABLE AS", change.notices());
            }
            PendingStatement insert = createTranslator()
                    .addInsert(
                            change.catalog()
                                    .getTable(create.definition().name())
                                    .definition(),
                            rows,
                            null);
            writes.resolveStatements();
            return new Command("SELECT " + insert.findRowCount());
        }
    }

    private Command endFailedBlock(ParsedStatement parsed) {
        if (parsed.syntax() instanceof StatementSyntax.SessionCommand(Statement.RollbackToSavepoint(String name))) {
            return rollBackToSavepoint(name);
        } else if (!SessionBinder.isEndOfBlock(parsed)) {
            throw new LockstepException(
                    ErrorCode.TRANSACTION_ABORTED,
                    "current transaction is aborted, commands ignored until end of transaction block");
        }
        return rollBack();
    }

    private Select bindSelect(String query, ReadOptions options, boolean mayReplaceSnapshot) {
        return bindSelect(query, options, (snapshotBinder, select) ->
                (Select) snapshotBinder.rebindQuery(select, options, mayReplaceSnapshot));
    }

    private Select bindSelect(String query, ReadOptions options, BiFunction<SnapshotBinder, Select, Select> rebinder) {
        List<ParsedStatement> statements = SqlParser.parse(query);
        if (statements.size() == 1) {
            SnapshotBinder snapshotBinder =
                    new SnapshotBinder(backend, waiter, binder, openTransaction(), statements.getFirst(), List.of());
            if (snapshotBinder.bindStatement(options.asOfTimestamp()) instanceof Select select) {
                return rebinder.apply(snapshotBinder, select);
            }
        }
        throw LockstepException.format(ErrorCode.INVALID_REQUEST, "query \"%s\" must be one SELECT", query);
    }

    /** Binds the first query at a snapshot at which the views of all queries are active. */
    private Select bindFirstSelect(List<String> queries, ReadOptions requestOptions) {
        ReadOptions options = queries.size() > 1 && backend.getCachedCatalog().hasPlacements()
                ? addPools(requestOptions, queries)
                : requestOptions;
        while (true) {
            Select select = bindSelect(queries.getFirst(), options, true);
            if (options.maxStalenessMillis() != null && readsOnlyStatus(queries, options)) {
                acquireSnapshot(select, options.withAnyStaleness());
                return select;
            }
            Snapshot snapshot = acquireSnapshot(select, options);
            if (queries.size() > 1
                    && !snapshot.isAsOf()
                    && (!options.pools().isEmpty()
                            || !waiter.await(
                                    backend.isCatalogActive(snapshot.catalog().getVersion(), snapshot.timestamp())))) {
                queries.reversed().forEach(query -> bindSelect(query, options, true));
            }
            if (snapshot.equals(openTransaction().findSnapshot())) {
                return select;
            }
        }
    }

    /** Must follow the binding of the first query, which is the last one bound afterward too. */
    private boolean readsOnlyStatus(List<String> queries, ReadOptions options) {
        if (!binder.lastStatementReadsOnlyStatus() || queries.size() == 1) {
            return binder.lastStatementReadsOnlyStatus();
        }
        boolean readsOnlyStatus = true;
        for (String query : queries.reversed()) {
            bindSelect(query, options, (_, select) -> select);
            readsOnlyStatus &= binder.lastStatementReadsOnlyStatus();
        }
        return readsOnlyStatus;
    }

    /** Returns {@code options} for a timestamp that the pools of all {@code queries} have computed. */
    private ReadOptions addPools(ReadOptions options, List<String> queries) {
        ReadOptions extended = options;
        for (String query : queries) {
            extended = openTransaction().addPools(extended, bindSelect(query, options, (_, select) -> select));
        }
        return extended;
    }

    private Rows runSelect(Select select, ReadOptions options) {
        if (SnapshotBinder.needsSnapshot(select, binder)) {
            acquireSnapshot(select, options);
        }
        Snapshot snapshot = getSnapshotOrConstant();
        openTransaction().checkReadable(select.plan(), snapshot.catalog());
        Runnable accessCheck = binder.getLastAccessCheck();
        if (!LogicalPlans.getScannedRelationIds(select.plan()).isEmpty()) {
            openTransaction().addQuery();
        }
        return new Rows(
                "SELECT",
                select.columns(),
                new AuthorizedCursor(
                        new QueryRunner(backend, waiter, snapshot)
                                .run(openTransaction().toCommittedColumns(select, snapshot.catalog())),
                        () -> {
                            awaitRecentCatalog();
                            accessCheck.run();
                        }));
    }

    /** Waits while the backend has been cut off for so long that the user's grants may have been revoked. */
    public void awaitRecentCatalog() {
        CompletableFuture<Void> confirmation = backend.awaitRecentCatalog();
        if (!confirmation.isDone()) {
            waiter.await(confirmation);
        }
    }

    /** Returns the transaction's snapshot, or one that suffices for a query which needs none. */
    private Snapshot getSnapshotOrConstant() {
        return requireNonNullElseGet(
                openTransaction().findSnapshot(), () -> new Snapshot(0, backend.getCachedCatalog()));
    }

    private Snapshot acquireSnapshot(Select select, ReadOptions options) {
        Snapshot snapshot = openTransaction().acquireSnapshot(select, options);
        if (!snapshot.isAsOf() && snapshot.timestamp() < feedTimestamp) {
            throw LockstepException.format(
                    ErrorCode.SERIALIZATION_FAILURE,
                    "the transaction reads timestamp=%d, but its feed has delivered timestamp=%d; run the query on another connection",
                    snapshot.timestamp(),
                    feedTimestamp);
        }
        lastReadTimestamp = snapshot.timestamp();
        isLastReadAsOf = snapshot.isAsOf();
        if (status == TransactionStatus.IN_BLOCK && settings.isReadOnly()) {
            openTransaction().holdSnapshot();
        }
        observeTimestamp(lastReadTimestamp);
        return snapshot;
    }

    private Map<String, String> getVariables() {
        Map<String, String> variables = new HashMap<>(settings.getValues());
        variables.put(SessionVariables.USER_NAME, login.userName());
        return variables;
    }

    private String getVariable(String name) {
        return switch (name) {
            case SessionVariables.USER_NAME -> login.userName();
            case "last_commit_timestamp" -> Long.toString(lastCommitTimestamp);
            case "last_read_timestamp" -> Long.toString(lastReadTimestamp);
            case "last_read_cursor" -> Objects.toString(findCursor(lastReadTimestamp), "");
            default -> settings.getValue(name);
        };
    }

    private WriteTranslator createTranslator() {
        return new WriteTranslator(openTransaction().openWrites(), openTransaction()::getNowTimestamp);
    }

    private SessionTransaction openTransaction() {
        if (transaction == null) {
            transaction = new SessionTransaction(backend, waiter, binder, writes, settings, savepointMemory);
            transactionCount++;
            firstCatalogVersion = backend.getCachedCatalog().getVersion();
            settings.beginTransaction();
        }
        return transaction;
    }

    private Command beginBlock(Statement.Begin begin) {
        status = TransactionStatus.IN_BLOCK;
        return applyModes(begin.modes(), "BEGIN");
    }

    private Command applyModes(List<Statement.SetVariable> modes, String tag) {
        modes.forEach(mode -> settings.setValue(mode.name(), mode.value(), mode.isLocal()));
        return new Command(tag);
    }

    private Command commit() {
        boolean hasChanges = openTransaction().hasChanges();
        try {
            openTransaction().commit().ifPresent(timestamp -> lastCommitTimestamp = timestamp);
        } finally {
            // To the client, a block ends at its failed statement and never reaches the COMMIT.
            status = writes.hasFailedStatement() ? status : TransactionStatus.IDLE;
        }
        commitCount += hasChanges ? 1 : 0;
        observeTimestamp(lastCommitTimestamp);
        endTransaction(true);
        return new Command("COMMIT");
    }

    private SessionTransaction getBlock(String command) {
        if (status == TransactionStatus.IDLE) {
            throw LockstepException.format(
                    ErrorCode.NO_ACTIVE_TRANSACTION, "%s can only be used in transaction blocks", command);
        }
        return openTransaction();
    }

    private Command rollBackToSavepoint(String name) {
        savepointRollbackHandler.accept(getBlock("ROLLBACK TO SAVEPOINT").rollBackToSavepoint(name));
        status = TransactionStatus.IN_BLOCK;
        return new Command("ROLLBACK");
    }

    private Command rollBack() {
        status = TransactionStatus.IDLE;
        endTransaction(false);
        return new Command("ROLLBACK");
    }

    private void endTransaction(boolean isCommitted) {
        endHandler.accept(isCommitted);
        if (transaction != null) {
            // The errors and row counts of its writes have shown the client this snapshot, also without a commit.
            observeTimestamp(transaction.getWriteSnapshotTimestamp());
            transaction.releaseSnapshot();
        }
        transaction = null;
        hasChangedSnapshots = false;
        writes.clear();
        pendingDdlMemory.close();
        savepointMemory.close();
        settings.endTransaction(isCommitted);
    }
}
