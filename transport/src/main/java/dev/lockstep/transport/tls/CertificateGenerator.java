package dev.lockstep.transport.tls;

import com.google.common.net.InetAddresses;
import java.io.IOException;
import java.io.Writer;
import java.math.BigInteger;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.stream.Stream;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.ContentSigner;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;

/** Generates the files of {@link ClusterCertificates}. The authority's key is discarded, so it signs nothing else. */
final class CertificateGenerator {
    private static final X500Name AUTHORITY_NAME = new X500Name("CN=Lockstep cluster authority");
    private static final X500Name NODE_NAME = new X500Name("CN=Lockstep node");
    private static final Duration VALIDITY = Duration.ofDays(3_650);
    private static final Duration CLOCK_SKEW_ALLOWANCE = Duration.ofDays(2);
    private static final SecureRandom RANDOM = new SecureRandom();

    private CertificateGenerator() {}

    static void writeFiles(Path directory, List<String> hosts) throws IOException {
        Path authorityFile = directory.resolve(ClusterCertificates.AUTHORITY_FILE);
        Path certificateFile = directory.resolve(ClusterCertificates.CERTIFICATE_FILE);
        Path keyFile = directory.resolve(ClusterCertificates.KEY_FILE);
        if (Stream.of(authorityFile, certificateFile, keyFile).anyMatch(Files::exists)) {
            throw new FileAlreadyExistsException(directory.toString(), null, "the directory already has TLS files");
        }
        Files.createDirectories(directory);
        try {
            KeyPair authority = generateKeyPair();
            KeyPair node = generateKeyPair();
            ContentSigner signer = new JcaContentSignerBuilder("SHA256withECDSA").build(authority.getPrivate());
            byte[] authorityCertificate =
                    describeAuthority(authority.getPublic()).build(signer).getEncoded();
            byte[] nodeCertificate = describeNode(node.getPublic(), authority.getPublic(), hosts)
                    .build(signer)
                    .getEncoded();
            writePem(authorityFile, "rw-r--r--", new PemObject("CERTIFICATE", authorityCertificate));
            writePem(certificateFile, "rw-r--r--", new PemObject("CERTIFICATE", nodeCertificate));
            writePem(
                    keyFile,
                    "rw-------",
                    new PemObject("PRIVATE KEY", node.getPrivate().getEncoded()));
        } catch (GeneralSecurityException | OperatorCreationException failure) {
            throw new IOException("cannot generate certificates in directory=" + directory, failure);
        }
    }

    private static KeyPair generateKeyPair() throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"), RANDOM);
        return generator.generateKeyPair();
    }

    private static X509v3CertificateBuilder describeAuthority(PublicKey key)
            throws IOException, GeneralSecurityException {
        return describeSubject(AUTHORITY_NAME, key)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
    }

    private static X509v3CertificateBuilder describeNode(PublicKey key, PublicKey authorityKey, List<String> hosts)
            throws IOException, GeneralSecurityException {
        GeneralName[] names = Stream.concat(hosts.stream(), Stream.of("localhost", "127.0.0.1", "::1"))
                .distinct()
                .map(host -> new GeneralName(
                        InetAddresses.isInetAddress(host) ? GeneralName.iPAddress : GeneralName.dNSName, host))
                .toArray(GeneralName[]::new);
        KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
        return describeSubject(NODE_NAME, key)
                .addExtension(
                        Extension.authorityKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(authorityKey))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
                .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names));
    }

    private static X509v3CertificateBuilder describeSubject(X500Name subject, PublicKey key)
            throws IOException, GeneralSecurityException {
        Instant now = Instant.now();
        return new JcaX509v3CertificateBuilder(
                        AUTHORITY_NAME,
                        new BigInteger(127, RANDOM),
                        Date.from(now.minus(CLOCK_SKEW_ALLOWANCE)),
                        Date.from(now.plus(VALIDITY)),
                        subject,
                        key)
                .addExtension(
                        Extension.subjectKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createSubjectKeyIdentifier(key));
    }

    private static void writePem(Path file, String permissions, PemObject content) throws IOException {
        Files.createFile(file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(permissions)));
        try (Writer writer = Files.newBufferedWriter(file);
                PemWriter pem = new PemWriter(writer)) {
            pem.writeObject(content);
        }
    }
}
