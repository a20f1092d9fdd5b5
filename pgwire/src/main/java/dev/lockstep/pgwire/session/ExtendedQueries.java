package dev.lockstep.pgwire.session;

import static java.util.Objects.requireNonNull;

import dev.lockstep.core.Column;
import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Values;
import dev.lockstep.core.Words;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.expression.text.ArrayText;
import dev.lockstep.expression.text.TextInput;
import dev.lockstep.expression.value.SqlTimeZone;
import dev.lockstep.pgwire.feed.FeedRows;
import dev.lockstep.pgwire.format.BinaryFormat;
import dev.lockstep.pgwire.format.DataRowEncoder;
import dev.lockstep.pgwire.format.FormatCodes;
import dev.lockstep.pgwire.wire.FrontendMessage;
import dev.lockstep.pgwire.wire.MessageBuffer;
import dev.lockstep.query.Backend;
import dev.lockstep.query.ParsedScript;
import dev.lockstep.query.PreparedStatement;
import dev.lockstep.query.SqlSession;
import dev.lockstep.query.StatementResult;
import dev.lockstep.sql.parser.ParsedStatement;
import dev.lockstep.sql.statement.Statement;
import dev.lockstep.sql.syntax.StatementSyntax;
import dev.lockstep.sql.system.PostgresType;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The messages of the extended query protocol that create, describe and close statements and portals. */
final class ExtendedQueries {
    private static final long BYTES_PER_PARAMETER = 64;

    private final SqlSession session;
    private final Backend backend;
    private final MessageBuffer output;
    private final SessionObjects objects;
    private final ValuePool parameterPool = new ValuePool();
    private final StatementUndoLog undoLog;

    ExtendedQueries(
            SqlSession session,
            Backend backend,
            MessageBuffer output,
            SessionObjects objects,
            StatementUndoLog undoLog) {
        this.session = session;
        this.backend = backend;
        this.output = output;
        this.objects = objects;
        this.undoLog = undoLog;
    }

    void handleParse(FrontendMessage message) {
        String name = message.readString();
        String text = message.readString();
        List<PostgresType> declaredTypes = message.readList(() -> PostgresType.forOid(message.readInt()));
        undoLog.recordChange(name);
        objects.statements().addObject(name, () -> prepareStatement(text, declaredTypes));
        output.writeEmptyMessage('1');
    }

    void handleBind(FrontendMessage message) {
        String portalName = message.readString();
        SessionObjects.Prepared prepared = objects.statements().getObject(message.readString());
        FormatCodes parameterFormats = new FormatCodes(message.readList(message::readUnsignedShort));
        List<Literal> values =
                decodeParameters(message.readList(message::readValue), parameterFormats, prepared.parameterTypes());
        FormatCodes resultFormats = new FormatCodes(message.readList(message::readUnsignedShort));
        Portal portal =
                new Portal(() -> executeStatement(requireNonNull(prepared.statement()), values), resultFormats, false);
        long sizeBytes = prepared.sizeBytes() + 2L * message.getBody().length;
        objects.portals()
                .addObject(
                        portalName,
                        () -> new SessionObjects.BoundPortal(
                                prepared, resultFormats, portal, sizeBytes, session.getSavepointCount()));
        output.writeEmptyMessage('2');
    }

    void handleDescribe(FrontendMessage message) {
        boolean isStatement = readIsStatement(message);
        String name = message.readString();
        if (isStatement) {
            SessionObjects.Prepared prepared = objects.statements().getObject(name);
            output.beginMessage('t').writeShort(prepared.parameterTypes().size());
            prepared.parameterTypes().forEach(type -> output.writeInt(type.getOid()));
            output.endMessage();
            describeRows(prepared.statement(), FormatCodes.TEXT);
        } else if (objects.portals().findObject(name).isEmpty()
                && objects.cursors().findObject(name).isPresent()) {
            new DataRowEncoder(
                            objects.cursors().getObject(name).cursor().getColumns(), FormatCodes.TEXT, SqlTimeZone.UTC)
                    .writeDescription(output);
        } else {
            SessionObjects.BoundPortal bound = objects.portals().getObject(name);
            describeRows(bound.source().statement(), bound.resultFormats());
        }
    }

    void handleClose(FrontendMessage message) {
        boolean isStatement = readIsStatement(message);
        String name = message.readString();
        if (isStatement) {
            undoLog.recordChange(name);
            objects.statements().removeObject(name);
        } else {
            objects.portals().removeObject(name);
        }
        output.writeEmptyMessage('3');
    }

    private SessionObjects.Prepared prepareStatement(String text, List<PostgresType> declaredTypes) {
        ParsedScript script = session.parseScript(text);
        List<ParsedStatement> statements = script.statements();
        if (statements.size() > 1) {
            throw new LockstepException(
                    ErrorCode.SYNTAX_ERROR, "cannot insert multiple commands into a prepared statement");
        }
        if (statements.isEmpty()) {
            return new SessionObjects.Prepared(null, declaredTypes, BYTES_PER_PARAMETER * declaredTypes.size());
        }
        PreparedStatement statement = session.prepare(
                statements.getFirst(),
                declaredTypes.stream().map(PostgresType::getDataType).toList());
        if (statement.parsed().syntax() instanceof StatementSyntax.SubscribeSyntax) {
            statement =
                    new PreparedStatement(statement.parsed(), statement.parameterTypes(), getResultColumns(statement));
        }
        List<PostgresType> types = new ArrayList<>();
        for (int index = 0; index < statement.parameterTypes().size(); index++) {
            boolean isDeclared = index < declaredTypes.size() && declaredTypes.get(index) != PostgresType.UNKNOWN;
            types.add(
                    isDeclared
                            ? declaredTypes.get(index)
                            : PostgresType.forDataType(
                                    statement.parameterTypes().get(index)));
        }
        return new SessionObjects.Prepared(
                statement, types, script.sizeBytes() + text.length() + BYTES_PER_PARAMETER * types.size());
    }

    private StatementResult executeStatement(PreparedStatement statement, List<Literal> values) {
        StatementResult result = session.execute(statement, values);
        if (result instanceof StatementResult.Protocol(Statement.Subscribe subscribe)
                && !statement.describesColumns(FeedRows.forStatement(subscribe).columns())) {
            throw new LockstepException(ErrorCode.FEATURE_NOT_SUPPORTED, PreparedStatement.CHANGED_RESULT_MESSAGE);
        }
        return result;
    }

    private List<Literal> decodeParameters(
            List<Optional<byte[]>> values, FormatCodes formats, List<PostgresType> types) {
        if (values.size() != types.size()) {
            throw FrontendMessage.createViolation("bind message supplies %d parameters, but the statement requires %d"
                    .formatted(values.size(), types.size()));
        }
        formats.checkValueCount(values.size());
        parameterPool.sweep();
        List<Literal> literals = new ArrayList<>(values.size());
        for (int index = 0; index < values.size(); index++) {
            DataType type = types.get(index).getDataType();
            byte[] bytes = values.get(index).orElse(null);
            long word = Words.NULL;
            if (bytes != null) {
                word = formats.isBinary(index)
                        ? BinaryFormat.read(bytes, types.get(index), parameterPool)
                        : TextInput.parseParameter(
                                bytes, type, session.getSettings().getTimeZone(), parameterPool);
            }
            Object value = Values.toObject(word, type, parameterPool);
            if (type.isArray() && value instanceof String text) {
                value = ArrayText.normalizeArray(
                        text, type.getElementType(), session.getSettings().getTimeZone());
            }
            literals.add(new Literal(value, type));
        }
        return literals;
    }

    private void describeRows(@Nullable PreparedStatement statement, FormatCodes formats) {
        List<Column> columns = statement == null ? List.of() : getResultColumns(statement);
        if (columns.isEmpty()) {
            output.writeEmptyMessage('n');
        } else {
            new DataRowEncoder(columns, formats, SqlTimeZone.UTC).writeDescription(output);
        }
    }

    /** Adds the statements whose columns the binder does not know. */
    private List<Column> getResultColumns(PreparedStatement statement) {
        return switch (statement.parsed().syntax()) {
            case StatementSyntax.SessionCommand(Statement.Fetch fetch) ->
                objects.cursors()
                        .findObject(fetch.cursorName())
                        .map(named -> named.cursor().getColumns())
                        .orElse(List.of());
            case StatementSyntax.SessionCommand(Statement.ShowVariable show) -> createTextColumn(show.name());
            case StatementSyntax.ExplainSyntax _, StatementSyntax.ExplainViewSyntax _ -> createTextColumn("QUERY PLAN");
            case StatementSyntax.SubscribeSyntax subscribe ->
                FeedRows.forViews(subscribe.viewNames().stream()
                                .distinct()
                                .map(backend.getCachedCatalog()::getMaterializedView)
                                .toList())
                        .columns();
            default -> statement.columns();
        };
    }

    private static List<Column> createTextColumn(String name) {
        return List.of(new Column(name, DataType.TEXT, false));
    }

    private static boolean readIsStatement(FrontendMessage message) {
        char kind = message.readChar();
        if (kind != 'S' && kind != 'P') {
            throw FrontendMessage.createViolation("invalid object kind=0x%02x".formatted((int) kind));
        }
        return kind == 'S';
    }
}
