package dev.lockstep.gateway.access;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import java.util.List;
import java.util.Locale;

/**
 * An authenticated caller. A token narrows its user's grants and never extends them.
 *
 * @param viewNames if not empty, the caller may only subscribe, and only to these views
 * @param expiryMillis the wall-clock time at which the caller's token ends
 */
public record Principal(String userName, Scope scope, List<String> viewNames, long expiryMillis) {
    /** What a caller may do; each scope includes those before it. */
    public enum Scope {
        SUBSCRIBE,
        READ,
        ALL,
        /** The caller has presented the password, and so may also create tokens. */
        PASSWORD
    }

    static Principal forPassword(String userName) {
        return new Principal(userName, Scope.PASSWORD, List.of(), Long.MAX_VALUE);
    }

    public void checkScope(Scope required) {
        if (scope.compareTo(required) < 0) {
            throw LockstepException.format(
                    ErrorCode.PERMISSION_DENIED,
                    "the token has scope=%s, and this request needs %s",
                    scope.name().toLowerCase(Locale.ROOT),
                    required == Scope.PASSWORD
                            ? "the password"
                            : "scope=" + required.name().toLowerCase(Locale.ROOT));
        }
    }

    public void checkView(String viewName) {
        if (!viewNames.isEmpty() && !viewNames.contains(viewName)) {
            throw LockstepException.format(
                    ErrorCode.PERMISSION_DENIED, "the token does not cover view \"%s\"", viewName);
        }
    }

    public void checkExpiry(long nowMillis) {
        if (nowMillis >= expiryMillis) {
            throw new LockstepException(ErrorCode.AUTHENTICATION_FAILED, "the token has expired");
        }
    }
}
