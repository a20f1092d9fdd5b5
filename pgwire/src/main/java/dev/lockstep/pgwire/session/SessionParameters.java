package dev.lockstep.pgwire.session;

import com.google.common.base.Ascii;
import dev.lockstep.pgwire.wire.MessageBuffer;
import dev.lockstep.query.SessionSettings;
import dev.lockstep.query.SqlSession;
import dev.lockstep.sql.parser.ParsedStatement;
import dev.lockstep.sql.statement.Statement;
import dev.lockstep.sql.syntax.StatementSyntax;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Applies the parameters of a startup message, and reports the settings that clients depend on. */
final class SessionParameters {
    private static final List<String> REPORTED_NAMES = List.of(
            "server_version",
            "server_encoding",
            "client_encoding",
            "application_name",
            "DateStyle",
            "IntervalStyle",
            "TimeZone",
            "integer_datetimes",
            "standard_conforming_strings");
    private static final Pattern OPTION = Pattern.compile("(?:-c *|--)([\\w.-]+)=((?:\\\\.|[^\\s\\\\])*+)");
    private static final Pattern ESCAPE = Pattern.compile("\\\\(.)");

    private final Map<String, String> reportedValues = new HashMap<>();
    private long reportedChangeCount = -1;

    static void applyStartupParameters(Map<String, String> parameters, SqlSession session) {
        parameters.forEach((name, value) -> {
            switch (name) {
                case "user", "database" -> {}
                case "options" ->
                    OPTION.matcher(value)
                            .results()
                            .forEach(option -> setValue(
                                    session,
                                    option.group(1).replace('-', '_'),
                                    ESCAPE.matcher(option.group(2)).replaceAll("$1")));

                default -> setValue(session, name, value);
            }
        });
        session.sync();
        session.getSettings().saveStartupValues();
    }

    /** Sends a ParameterStatus for each reported setting whose current value the client does not have. */
    void reportChanges(SessionSettings settings, MessageBuffer output) {
        if (settings.getChangeCount() == reportedChangeCount) {
            return;
        }
        reportedChangeCount = settings.getChangeCount();
        for (String name : REPORTED_NAMES) {
            String value = settings.getValue(Ascii.toLowerCase(name));
            if (!value.equals(reportedValues.put(name, value))) {
                output.beginMessage('S').writeString(name).writeString(value).endMessage();
            }
        }
    }

    /** Runs SET, or RESET if {@code value} is null. */
    static void setValue(SqlSession session, String name, @Nullable String value) {
        Statement statement = new Statement.SetVariable(Ascii.toLowerCase(name), value, false);
        session.execute(new ParsedStatement(new StatementSyntax.SessionCommand(statement), "SET", 0), List.of());
    }
}
