package dev.lockstep.sql.query;

import dev.lockstep.sql.SqlErrors;
import java.util.Map;
import java.util.function.Supplier;

/** Gives the binder the values of SHOW for the session whose statement it binds. */
public final class SessionVariables {
    public static final String USER_NAME = "session_authorization";

    private static final ScopedValue<Supplier<Map<String, String>>> VALUES = ScopedValue.newInstance();

    private SessionVariables() {}

    public static <T> T runWithValues(Supplier<Map<String, String>> values, Supplier<T> action) {
        return ScopedValue.where(VALUES, values).call(action::get);
    }

    /** Returns whether PostgreSQL would print the names of users' relations without their schema. */
    public static boolean isPublicSchemaVisible() {
        return getValues().getOrDefault("search_path", "").contains("public");
    }

    /** Returns the values by lower-case name. */
    public static Map<String, String> getValues() {
        return VALUES.orElseThrow(() -> SqlErrors.createUnsupported("a session's setting in this context"))
                .get();
    }
}
