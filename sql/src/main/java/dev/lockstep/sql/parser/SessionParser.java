package dev.lockstep.sql.parser;

import com.google.common.base.Ascii;
import dev.lockstep.core.DataType;
import dev.lockstep.core.Interval;
import dev.lockstep.core.ValuePool;
import dev.lockstep.expression.text.TextInput;
import dev.lockstep.expression.value.DateTimes;
import dev.lockstep.expression.value.TimeZoneNames;
import dev.lockstep.sql.SqlErrors;
import dev.lockstep.sql.parser.Token.Kind;
import dev.lockstep.sql.statement.Statement;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Parses the statements that need no name resolution: transaction control, settings and cursor movement. */
final class SessionParser {
    private final TokenStream tokens;

    SessionParser(TokenStream tokens) {
        this.tokens = tokens;
    }

    /** Parses the rest of the statement that starts with {@code keyword}, or returns null if it is not one of these. */
    @Nullable
    Statement parseCommand(String keyword) {
        return switch (keyword) {
            case "begin", "start" -> {
                tokens.acceptAny("work", "transaction");
                yield new Statement.Begin(parseTransactionModes(true));
            }
            case "commit", "end" -> parseTransactionEnd(new Statement.Commit());
            case "rollback", "abort" -> parseTransactionEnd(new Statement.Rollback());
            case "savepoint" -> new Statement.CreateSavepoint(tokens.expectIdentifier());
            case "release" -> new Statement.ReleaseSavepoint(parseSavepointName());
            case "unlisten" -> {
                if (!tokens.accept("*")) {
                    tokens.expectIdentifier();
                }
                yield new Statement.NoOperation("UNLISTEN");
            }
            case "set" -> parseSet();
            case "reset" ->
                tokens.accept("role")
                        ? new Statement.NoOperation("RESET")
                        : new Statement.SetVariable(parseVariableName(), null, false);
            case "show" -> new Statement.ShowVariable(parseVariableName());
            case "fetch" -> parseFetch();
            case "close" -> new Statement.CloseCursor(parseNameOrAll());
            case "deallocate" -> {
                tokens.accept("prepare");
                yield new Statement.Deallocate(parseNameOrAll());
            }
            case "discard" -> {
                tokens.expect("all");
                yield new Statement.DiscardAll();
            }
            default -> null;
        };
    }

    private String parseSavepointName() {
        tokens.accept("savepoint");
        return tokens.expectIdentifier();
    }

    private @Nullable String parseNameOrAll() {
        return tokens.accept("all") ? null : tokens.expectIdentifier();
    }

    /** Returns the settings for the current transaction, or for the session's later ones. */
    private List<Statement.SetVariable> parseTransactionModes(boolean isLocal) {
        String prefix = isLocal ? "transaction_" : "default_transaction_";
        List<Statement.SetVariable> modes = new ArrayList<>();
        while (!tokens.isAtStatementEnd()) {
            if (tokens.accept("isolation", "level")) {
                modes.add(new Statement.SetVariable(prefix + "isolation", parseIsolationLevel(), isLocal));
            } else if (!tokens.accept("deferrable") && !tokens.accept("not", "deferrable")) {
                boolean isReadOnly = tokens.accept("read", "only");
                if (!isReadOnly) {
                    tokens.expect("read", "write");
                }
                modes.add(new Statement.SetVariable(prefix + "read_only", isReadOnly ? "on" : "off", isLocal));
            }
            tokens.accept(",");
        }
        return modes;
    }

    private String parseIsolationLevel() {
        for (String level : List.of("serializable", "repeatable read", "read committed", "read uncommitted")) {
            if (tokens.accept(level.split(" "))) {
                return level;
            }
        }
        throw tokens.createSyntaxError("expected an isolation level");
    }

    private Statement parseTransactionEnd(Statement statement) {
        tokens.acceptAny("work", "transaction");
        if (statement instanceof Statement.Rollback && tokens.accept("to")) {
            return new Statement.RollbackToSavepoint(parseSavepointName());
        }
        tokens.refuse("a prepared transaction", "prepared");
        tokens.refuse("AND CHAIN", "and", "chain");
        tokens.accept("and", "no", "chain");
        return statement;
    }

    private Statement parseSet() {
        if (tokens.accept("session", "characteristics", "as", "transaction")) {
            return new Statement.SetTransactionModes(parseTransactionModes(false));
        } else if (tokens.accept("transaction")) {
            return new Statement.SetTransactionModes(parseTransactionModes(true));
        }
        boolean isLocal = !tokens.accept("session") && tokens.accept("local");
        if (tokens.accept("role")) {
            tokens.acceptAny("to", "=");
            return new Statement.SetRole(tokens.accept("none") ? null : OptionParser.parseValue(tokens));
        }
        tokens.refuse("SET SESSION AUTHORIZATION", "authorization");
        boolean isTimeZone = tokens.isAt("time", "zone");
        String name = parseVariableName();
        if (!isTimeZone && !tokens.accept("to")) {
            tokens.expect("=");
        }
        tokens.accept("+");
        if (isTimeZone && tokens.accept("interval")) {
            return new Statement.SetVariable(name, parseIntervalZone(), isLocal);
        }
        String value = tokens.accept("default") || (isTimeZone && tokens.accept("local"))
                ? null
                : String.join(", ", tokens.parseList(() -> OptionParser.parseValue(tokens)));
        return new Statement.SetVariable(name, value, isLocal);
    }

    /** Returns the name of the zone whose offset is the interval constant that follows. */
    private String parseIntervalZone() {
        String text = tokens.expectString();
        tokens.accept("hour", "to", "minute");
        if (!text.matches("[-+]?\\d+:\\d+(:\\d+)?")) {
            throw SqlErrors.createUnsupported("a time zone interval other than 'HH:MM[:SS]'");
        }
        ValuePool pool = new ValuePool();
        Interval offset = Interval.fromWord(TextInput.parse(text, DataType.INTERVAL, pool), pool);
        return TimeZoneNames.getFixedZone(offset.microseconds() / DateTimes.MICROS_PER_SECOND)
                .name();
    }

    private String parseVariableName() {
        if (tokens.accept("time", "zone")) {
            return "timezone";
        } else if (tokens.accept("transaction", "isolation", "level")) {
            return "transaction_isolation";
        }
        return Ascii.toLowerCase(OptionParser.parseName(tokens));
    }

    private Statement parseFetch() {
        for (String direction : List.of("prior", "first", "last", "absolute", "relative", "backward", "-")) {
            tokens.refuse("FETCH in any direction but forward", direction);
        }
        long rowCount = 1;
        if (!tokens.accept("next")) {
            tokens.accept("forward");
            if (tokens.accept("all")) {
                rowCount = Statement.Fetch.ALL_ROWS;
            } else if (tokens.isAt(Kind.NUMBER)) {
                rowCount = tokens.expectInteger();
            }
        }
        if (rowCount == 0) {
            throw SqlErrors.createUnsupported("FETCH 0");
        }
        tokens.acceptAny("from", "in");
        return new Statement.Fetch(tokens.expectIdentifier(), rowCount);
    }
}
