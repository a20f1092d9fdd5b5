package dev.lockstep.verifier.protocol;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Properties;
import java.util.function.UnaryOperator;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** The HTTP and SQL ports of one gateway. Thread-safe. */
public final class Gateway implements AutoCloseable {
    /** Both URLs include the credentials. */
    public record Urls(URI httpUrl, URI sqlUrl) {}

    private final Urls urls;
    private final Optional<Path> authorityFile;
    private final SSLContext sslContext;
    private final HttpConnection pool;

    /** With {@code authorityFile}, both ports must present a certificate that it has signed. */
    public Gateway(Urls urls, Optional<Path> authorityFile) throws IOException {
        this.urls = urls;
        this.authorityFile = authorityFile;
        try {
            this.sslContext =
                    authorityFile.isPresent() ? createSslContext(authorityFile.get()) : SSLContext.getDefault();
        } catch (GeneralSecurityException failure) {
            throw new IOException("authorityFile=%s is not usable".formatted(authorityFile), failure);
        }
        this.pool = openHttp(HttpConnection.READ_TIMEOUT);
    }

    /** Returns connections that all clients share; do not close them. */
    public HttpConnection getHttp() {
        return pool;
    }

    public HttpConnection openHttp(Duration timeout) {
        return new HttpConnection(urls.httpUrl(), sslContext, timeout);
    }

    public SqlConnection openSql(Duration timeout) throws IOException {
        URI url = urls.sqlUrl();
        String[] credentials =
                Objects.requireNonNullElse(url.getUserInfo(), "lockstep").split(":", 2);
        Properties properties = new Properties();
        properties.setProperty("user", credentials[0]);
        properties.setProperty("password", credentials.length > 1 ? credentials[1] : "");
        properties.setProperty("connectTimeout", "2");
        properties.setProperty("socketTimeout", Long.toString(timeout.toSeconds()));
        authorityFile.ifPresent(
                file -> properties.putAll(Map.of("sslmode", "verify-full", "sslrootcert", file.toString())));
        return new SqlConnection(
                "jdbc:postgresql://%s:%d%s".formatted(url.getHost(), url.getPort(), url.getPath()), properties);
    }

    /** Returns the same gateway with other credentials. {@code userInfo} is empty or {@code USER:PASSWORD@}. */
    public Gateway createWithUserInfo(String userInfo) throws IOException {
        UnaryOperator<URI> replaceUserInfo =
                url -> URI.create(url.toString().replaceFirst("//([^@]*@)?", "//" + userInfo));
        return new Gateway(
                new Urls(replaceUserInfo.apply(urls.httpUrl()), replaceUserInfo.apply(urls.sqlUrl())), authorityFile);
    }

    @Override
    public void close() {
        pool.close();
    }

    @Override
    public String toString() {
        return urls.httpUrl().getHost() + ":" + urls.httpUrl().getPort();
    }

    private static SSLContext createSslContext(Path authorityFile) throws IOException, GeneralSecurityException {
        KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
        store.load(null, null);
        try (InputStream input = Files.newInputStream(authorityFile)) {
            for (Certificate certificate :
                    CertificateFactory.getInstance("X.509").generateCertificates(input)) {
                store.setCertificateEntry("authority-" + store.size(), certificate);
            }
        }
        TrustManagerFactory factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        factory.init(store);
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(null, factory.getTrustManagers(), null);
        return context;
    }
}
