package dev.lockstep.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.gateway.Gateway;
import dev.lockstep.gateway.access.Authenticator;
import dev.lockstep.gateway.access.Principal;
import dev.lockstep.gateway.access.Tokens;
import dev.lockstep.gateway.connection.ConnectionContext;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogUser;
import dev.lockstep.query.budget.QueryMemory;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Basic authentication and bearer tokens. */
final class HttpAuthentication {
    private static final long DEFAULT_TTL_SECONDS = 3600;
    private static final long MAX_TTL_SECONDS = Duration.ofDays(365).toSeconds();

    record TokenRequest(
            @Nullable String scope,
            @Nullable List<String> views,
            @Nullable Long ttlSeconds) {}

    record TokenResponse(String token, String expiresAt) {}

    private final Gateway gateway;
    private final Authenticator authenticator = new Authenticator();

    HttpAuthentication(Gateway gateway) {
        this.gateway = gateway;
    }

    /** Returns what follows scheme in the Authorization header. */
    static @Nullable String findCredentials(HttpExchange exchange, String scheme) {
        String header = exchange.request.headers().get(HttpHeaderNames.AUTHORIZATION, "");
        return header.regionMatches(true, 0, scheme + " ", 0, scheme.length() + 1)
                ? header.substring(scheme.length()).strip()
                : null;
    }

    /** A token may be in the URL if allowsUrlToken, because an EventSource cannot set headers. */
    private static @Nullable String findToken(HttpExchange exchange, boolean allowsUrlToken) {
        String urlToken = allowsUrlToken ? exchange.getParameters().get("access_token") : null;
        return urlToken != null ? urlToken : findCredentials(exchange, "Bearer");
    }

    Principal authenticate(HttpExchange exchange, boolean allowsUrlToken) {
        String token = findToken(exchange, allowsUrlToken);
        if (token != null) {
            return verifyWithCatalog(catalog -> Tokens.verifyToken(
                    token, catalog, Tokens.getExpiryClockMillis(gateway), gateway.getSecretCipher()));
        }
        String credentials = decodeBase64(Objects.requireNonNullElse(findCredentials(exchange, "Basic"), ""));
        int separatorIndex = credentials.indexOf(':');
        if (separatorIndex < 0) {
            throw new LockstepException(
                    ErrorCode.AUTHENTICATION_FAILED, "the request needs basic authentication or a bearer token");
        }
        return verifyWithCatalog(catalog -> authenticator.verifyPassword(
                catalog, credentials.substring(0, separatorIndex), credentials.substring(separatorIndex + 1)));
    }

    void createToken(HttpExchange exchange, Principal principal) throws IOException {
        TokenRequest request;
        try (QueryMemory.Reservation reservation = ConnectionContext.openReservation(principal.userName())) {
            request = exchange.readJson(TokenRequest.class, reservation);
        }
        long ttlSeconds = Objects.requireNonNullElse(request.ttlSeconds(), DEFAULT_TTL_SECONDS);
        if (ttlSeconds < 1 || ttlSeconds > MAX_TTL_SECONDS) {
            throw LockstepException.format(
                    ErrorCode.INVALID_PARAMETER_VALUE, "ttl_seconds=%d is not in [1, %d]", ttlSeconds, MAX_TTL_SECONDS);
        }
        Principal.Scope scope = parseScope(Objects.requireNonNullElse(request.scope(), "subscribe"));
        List<String> views = Objects.requireNonNullElse(request.views(), List.of());
        if (request.views() != null
                && (scope != Principal.Scope.SUBSCRIBE || views.isEmpty() || views.contains(null))) {
            throw new LockstepException(
                    ErrorCode.INVALID_REQUEST, "\"views\" must list at least one name, and needs scope=subscribe");
        }
        CatalogUser user = principal.checkCredentials(gateway.fetchCatalog().join(), gateway);
        long expiryMillis = Tokens.getExpiryClockMillis(gateway) + 1000 * ttlSeconds;
        String token = Tokens.createToken(user, scope, views, expiryMillis, gateway.getSecretCipher());
        exchange.sendJson(
                new TokenResponse(token, Instant.ofEpochMilli(expiryMillis).toString()));
    }

    /** A refusal is final only under a fresh catalog, since the user may just have been created on another gateway. */
    private Principal verifyWithCatalog(Function<Catalog, Principal> verifier) {
        try {
            return verifier.apply(gateway.getCachedCatalog());
        } catch (LockstepException refusal) {
            if (refusal.getCode() != ErrorCode.AUTHENTICATION_FAILED) {
                throw refusal;
            }
            Catalog catalog = gateway.fetchCatalog().join();
            if (catalog.getVersion() == 0) {
                throw new LockstepException(ErrorCode.UNAVAILABLE, "the cluster is starting", refusal);
            }
            return verifier.apply(catalog);
        }
    }

    private static Principal.Scope parseScope(String name) {
        return switch (name) {
            case "subscribe" -> Principal.Scope.SUBSCRIBE;
            case "read" -> Principal.Scope.READ;
            case "all" -> Principal.Scope.ALL;
            default ->
                throw LockstepException.format(
                        ErrorCode.INVALID_PARAMETER_VALUE, "scope=%s is not subscribe, read or all", name);
        };
    }

    private static String decodeBase64(String text) {
        try {
            return new String(Base64.getDecoder().decode(text), UTF_8);
        } catch (IllegalArgumentException cause) {
            throw new LockstepException(ErrorCode.AUTHENTICATION_FAILED, "the basic credentials are not Base64", cause);
        }
    }
}
