package dev.lockstep.gateway.access;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.util.concurrent.Uninterruptibles;
import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.ScramMechanism;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogUser;
import dev.lockstep.plan.catalog.ScramVerifier;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Checks passwords that arrive with each HTTP request. Deriving a key takes milliseconds by design, so outcomes are
 * cached under a keyed hash, and only a few derivations run at once: guessing cannot take the gateway's cores.
 */
public final class Authenticator {
    private static final int MAX_CONCURRENT_DERIVATIONS = 2;
    private static final long DERIVATION_WAIT_SECONDS = 5;
    private static final int MAX_CACHED_COUNT = 10_000;
    private static final int SECRET_BYTES = 32;

    private final byte[] cacheSecret = ScramFunctions.salt(SECRET_BYTES, new SecureRandom());
    /** Makes an unknown user take as long as a wrong password. */
    private final ScramVerifier mockVerifier =
            ScramVerifier.fromPassword(HexFormat.of().formatHex(cacheSecret));

    private final Semaphore derivations = new Semaphore(MAX_CONCURRENT_DERIVATIONS, true);
    private final Cache<String, Boolean> outcomes =
            Caffeine.newBuilder().maximumSize(MAX_CACHED_COUNT).build();

    /** Returns the user, or throws PERMISSION_DENIED if it has been dropped. */
    public static CatalogUser requireUser(Catalog catalog, String userName) {
        CatalogUser user = catalog.findUser(userName);
        if (user == null) {
            throw LockstepException.format(ErrorCode.PERMISSION_DENIED, "user \"%s\" does not exist", userName);
        }
        return user;
    }

    public static @Nullable ScramVerifier findVerifier(Catalog catalog, String userName) {
        CatalogUser user = catalog.findUser(userName);
        return user == null ? null : user.verifier();
    }

    /** Returns the principal, or throws AUTHENTICATION_FAILED. It may block. */
    public Principal verifyPassword(Catalog catalog, String userName, String password) {
        ScramVerifier verifier = Objects.requireNonNullElse(findVerifier(catalog, userName), mockVerifier);
        byte[] attempt = new ByteWriter()
                .writeBytes(verifier.storedKey())
                .writeString(userName)
                .writeString(password)
                .toByteArray();
        String cacheKey =
                HexFormat.of().formatHex(ScramFunctions.hmac(ScramMechanism.SCRAM_SHA_256, cacheSecret, attempt));
        Boolean isMatch = outcomes.getIfPresent(cacheKey);
        if (isMatch == null ? !deriveOutcome(cacheKey, verifier, password) : !isMatch) {
            throw LockstepException.format(
                    ErrorCode.AUTHENTICATION_FAILED, "password authentication failed for user \"%s\"", userName);
        }
        return new Principal(
                requireUser(catalog, userName), catalog.getVersion(), Principal.Scope.PASSWORD, List.of(), null);
    }

    private boolean deriveOutcome(String cacheKey, ScramVerifier verifier, String password) {
        if (!Uninterruptibles.tryAcquireUninterruptibly(derivations, DERIVATION_WAIT_SECONDS, TimeUnit.SECONDS)) {
            throw new LockstepException(ErrorCode.OVERLOADED, "too many passwords are being checked; retry later");
        }
        try {
            return outcomes.get(cacheKey, _ -> verifier.matchesPassword(password));
        } finally {
            derivations.release();
        }
    }
}
