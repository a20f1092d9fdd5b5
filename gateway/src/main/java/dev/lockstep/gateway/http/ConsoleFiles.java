package dev.lockstep.gateway.http;

import static java.util.Objects.requireNonNull;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.regex.Pattern;

/** Serves the web console's static files from the class path. */
final class ConsoleFiles {
    private static final Pattern FILE_PATH = Pattern.compile("/console/[a-z-]+\\.(html|css|js|svg)");
    private static final Map<String, String> CONTENT_TYPES = Map.of(
            "html",
            "text/html; charset=utf-8",
            "css",
            "text/css; charset=utf-8",
            "js",
            "text/javascript; charset=utf-8",
            "svg",
            "image/svg+xml");

    private ConsoleFiles() {}

    /** Returns false if there is no file at path. */
    static boolean serveFile(HttpExchange exchange, String path) {
        var matcher = FILE_PATH.matcher(path.equals("/") ? "/console/index.html" : path);
        try (InputStream file = matcher.matches()
                ? ConsoleFiles.class.getResourceAsStream("/dev/lockstep/gateway" + matcher.group())
                : null) {
            if (file != null) {
                exchange.setHeader(
                        HttpHeaderNames.CONTENT_SECURITY_POLICY,
                        "default-src 'self'; frame-ancestors 'none'; form-action 'none'");
                exchange.sendResponse(
                        HttpResponseStatus.OK,
                        requireNonNull(CONTENT_TYPES.get(matcher.group(1))),
                        file.readAllBytes());
            }
            return file != null;
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }
}
