package dev.lockstep.gateway.http;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;

/**
 * Cross-origin access. A page from an origin that is not listed is refused outright, not just denied the response:
 * a browser that remembers a password would otherwise let any site post transactions.
 */
record OriginPolicy(List<String> allowedOrigins) {
    private static final int PREFLIGHT_MAX_AGE_SECONDS = 600;

    /** Throws unless the request's origin is allowed. Returns true if it was a preflight, which is then answered. */
    boolean admitRequest(HttpExchange exchange) {
        String origin = exchange.request.headers().get(HttpHeaderNames.ORIGIN);
        String host = exchange.request.headers().get(HttpHeaderNames.HOST);
        if (origin == null || origin.equals("http://" + host) || origin.equals("https://" + host)) {
            return false;
        }
        // Credentials are never allowed implicitly, so with the wildcard a page must bring its own token.
        boolean isListed = allowedOrigins.contains(origin);
        if (!isListed && !(allowedOrigins.contains("*") && !hasPassword(exchange))) {
            throw LockstepException.format(
                    ErrorCode.PERMISSION_DENIED, "origin=%s is not among the gateway's allowed origins", origin);
        }
        exchange.setHeader(HttpHeaderNames.ACCESS_CONTROL_ALLOW_ORIGIN, origin);
        exchange.setHeader(HttpHeaderNames.VARY, HttpHeaderNames.ORIGIN);
        if (!exchange.request.method().equals(HttpMethod.OPTIONS)) {
            return false;
        }
        exchange.setHeader(HttpHeaderNames.ACCESS_CONTROL_ALLOW_METHODS, "GET, POST");
        exchange.setHeader(HttpHeaderNames.ACCESS_CONTROL_ALLOW_HEADERS, "authorization, content-type, last-event-id");
        exchange.setHeader(HttpHeaderNames.ACCESS_CONTROL_MAX_AGE, PREFLIGHT_MAX_AGE_SECONDS);
        exchange.sendResponse(HttpResponseStatus.OK, "text/plain", new byte[0]);
        return true;
    }

    private static boolean hasPassword(HttpExchange exchange) {
        return HttpAuthentication.findCredentials(exchange, "Basic") != null;
    }
}
