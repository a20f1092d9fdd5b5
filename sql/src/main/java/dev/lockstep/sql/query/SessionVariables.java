package dev.lockstep.sql.query;

import dev.lockstep.sql.SqlErrors;

/** The values of SHOW. */
@FunctionalInterface
public interface SessionVariables {
    String USER_NAME = "session_authorization";

    /** For statements that no session runs. */
    SessionVariables NONE = name -> {
        throw SqlErrors.createUnsupported("the setting " + name + " outside a session");
    };

    /** Returns a variable by its lower-case name, or throws UNDEFINED_OBJECT. */
    String getValue(String name);
}
