package dev.lockstep.transport.tls;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.ByteArrayInputStream;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A cluster's TLS files in one directory: the authority's certificate, and the certificate and key that nodes share.
 *
 * <p>A peer is accepted if it has this certificate or one that the authority signed, whatever its host name. Any PEM files with these names
 * will do, so an operator's own authority can issue them.
 */
public final class ClusterCertificates {
    public static final String AUTHORITY_FILE = "ca.pem";
    public static final String CERTIFICATE_FILE = "node.pem";
    public static final String KEY_FILE = "node-key.pem";

    private static final Pattern PKCS8_KEY = Pattern.compile("-----BEGIN PRIVATE KEY-----([^-]+)-----END");

    private record KeyMaterial(PrivateKey key, List<X509Certificate> chain) {}

    private final File authority;
    private final File certificate;
    private final File key;

    private ClusterCertificates(Path directory) {
        this.authority = directory.resolve(AUTHORITY_FILE).toFile();
        this.certificate = directory.resolve(CERTIFICATE_FILE).toFile();
        this.key = directory.resolve(KEY_FILE).toFile();
    }

    /**
     * Creates a new authority and a node certificate in {@code directory}, and never overwrites a file. {@code hosts} are
     * the names and IP addresses by which clients reach the gateways; the loopback ones are always included.
     */
    public static ClusterCertificates create(Path directory, List<String> hosts) throws IOException {
        CertificateGenerator.writeFiles(directory, hosts);
        return load(directory);
    }

    public static ClusterCertificates load(Path directory) throws IOException {
        for (String name : List.of(AUTHORITY_FILE, CERTIFICATE_FILE, KEY_FILE)) {
            if (!Files.isReadable(directory.resolve(name))) {
                throw new NoSuchFileException(directory.resolve(name).toString(), null, "the TLS file is not readable");
            }
        }
        return new ClusterCertificates(directory);
    }

    /** Returns a context for client ports, on which the client has no certificate. */
    public SslContext createPublicServerContext() throws IOException {
        return createServerBuilder().build();
    }

    /** Returns a context that accepts connections from other nodes only. */
    public SslContext createPeerServerContext() throws IOException {
        return createServerBuilder()
                .trustManager(readTrustedCertificates())
                .clientAuth(ClientAuth.REQUIRE)
                .protocols("TLSv1.3")
                .build();
    }

    /** Returns a context that connects to other nodes only. */
    public SslContext createPeerClientContext() throws IOException {
        SslContextBuilder builder = SslContextBuilder.forClient();
        KeyMaterial material = tryReadPkcs8();
        return (material == null
                        ? builder.keyManager(certificate, key)
                        : builder.keyManager(material.key, material.chain))
                .trustManager(readTrustedCertificates())
                .endpointIdentificationAlgorithm(null)
                .protocols("TLSv1.3")
                .build();
    }

    private SslContextBuilder createServerBuilder() throws IOException {
        KeyMaterial material = tryReadPkcs8();
        return material == null
                ? SslContextBuilder.forServer(certificate, key)
                : SslContextBuilder.forServer(material.key, material.chain);
    }

    /**
     * Returns null unless the JDK can parse the files. Netty parses more formats, but first loads the whole Bouncy Castle provider,
     * which is a tenth of a node's start.
     */
    private @Nullable KeyMaterial tryReadPkcs8() throws IOException {
        Matcher encodedKey = PKCS8_KEY.matcher(Files.readString(key.toPath(), ISO_8859_1));
        try (InputStream input = Files.newInputStream(certificate.toPath())) {
            List<X509Certificate> chain = CertificateFactory.getInstance("X.509").generateCertificates(input).stream()
                    .map(X509Certificate.class::cast)
                    .toList();
            if (chain.isEmpty() || !encodedKey.find()) {
                return null;
            }
            KeyFactory factory =
                    KeyFactory.getInstance(chain.getFirst().getPublicKey().getAlgorithm());
            byte[] keyBytes = Base64.getMimeDecoder().decode(encodedKey.group(1));
            return new KeyMaterial(factory.generatePrivate(new PKCS8EncodedKeySpec(keyBytes)), chain);
        } catch (GeneralSecurityException | IllegalArgumentException _) {
            return null;
        }
    }

    /** Trusting the shared certificate itself spares most peers the signature check, which halves a handshake's cost. */
    private InputStream readTrustedCertificates() throws IOException {
        return new ByteArrayInputStream(
                (Files.readString(authority.toPath()) + "\n" + Files.readString(certificate.toPath())).getBytes(UTF_8));
    }
}
