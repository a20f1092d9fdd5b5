package dev.lockstep.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URLDecoder;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * How a {@link LockstepClient} reaches a cluster.
 *
 * @param gateways the client ports of the gateways; with more than one, connections fail over
 * @param isTls whether connections use TLS and verify the gateway's certificate and host name
 * @param trustedCertificateFile a PEM file with the cluster's certificate authority, or null for the JVM's trust store
 * @param threadCount the number of event loops that all connections share
 * @param requestTimeout how long a query is retried across gateways
 */
public record ClientConfiguration(
        List<InetSocketAddress> gateways,
        String userName,
        String password,
        boolean isTls,
        @Nullable Path trustedCertificateFile,
        int threadCount,
        Duration requestTimeout) {
    private static final Pattern URL_PATTERN = Pattern.compile(
            "lockstep(?<tls>s)?://(?<user>[^:@]+):(?<password>[^@]*)@(?<gateways>[^/?]+)/?(?:\\?ca=(?<ca>.+))?");

    public ClientConfiguration {
        gateways = List.copyOf(gateways);
        if (gateways.isEmpty() || threadCount < 1) {
            throw new IllegalArgumentException("gateways=%s must not be empty and threadCount=%d must be positive"
                    .formatted(gateways, threadCount));
        }
    }

    /** Parses {@code lockstep://user:password@host:port,host:port}, or {@code lockstep<b>s</b>://...[?ca=FILE]} for TLS. */
    public static ClientConfiguration fromUrl(String url) {
        var matcher = URL_PATTERN.matcher(url);
        if (!matcher.matches()) {
            throw new IllegalArgumentException(
                    "url is not of the form lockstep[s]://USER:PASSWORD@HOST:PORT[,HOST:PORT...][?ca=FILE]");
        }
        String certificateFile = matcher.group("ca");
        return new ClientConfiguration(
                Arrays.stream(matcher.group("gateways").split(","))
                        .map(ClientConfiguration::parseAddress)
                        .toList(),
                decodePercent(matcher.group("user")),
                decodePercent(matcher.group("password")),
                matcher.group("tls") != null,
                certificateFile == null ? null : Path.of(decodePercent(certificateFile)),
                2,
                Duration.ofSeconds(30));
    }

    public ClientConfiguration withThreadCount(int count) {
        return new ClientConfiguration(
                gateways, userName, password, isTls, trustedCertificateFile, count, requestTimeout);
    }

    public ClientConfiguration withRequestTimeout(Duration timeout) {
        return new ClientConfiguration(
                gateways, userName, password, isTls, trustedCertificateFile, threadCount, timeout);
    }

    private static InetSocketAddress parseAddress(String address) {
        // URI finds no host in a name with an underscore, which containers have.
        URI uri = URI.create("lockstep://" + address.replace('_', 'x'));
        if (uri.getHost() == null || uri.getPort() < 0) {
            throw new IllegalArgumentException("gateway=%s is not of the form HOST:PORT".formatted(address));
        }
        int hostStart = address.indexOf('@') + 1;
        return InetSocketAddress.createUnresolved(
                address.substring(hostStart, hostStart + uri.getHost().length()), uri.getPort());
    }

    private static String decodePercent(String text) {
        return URLDecoder.decode(text.replace("+", "%2B"), UTF_8);
    }

    /** Omits the password. */
    @Override
    public String toString() {
        return userName + "@" + gateways;
    }
}
