package dev.lockstep.plan.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * Encrypts the connectors' passwords before they enter the catalog, with AES-256-GCM under a key derived from the cluster
 * secret. An encrypted password is the Base64 of {@code | format version | nonce: 12 bytes | ciphertext and tag |}.
 */
public final class SecretCipher {
    /** The cipher of a process that runs no connectors. Its key is lost with the process. */
    public static final SecretCipher EPHEMERAL =
            new SecretCipher(UUID.randomUUID().toString());

    private static final byte FORMAT_VERSION = 1;
    private static final int NONCE_BYTES = 12;
    private static final int HEADER_BYTES = 1 + NONCE_BYTES;
    private static final int TAG_BITS = 128;

    private final SecretKeySpec key;
    private final HashFunction tokenHash;

    public SecretCipher(String clusterSecret) {
        tokenHash = Hashing.hmacSha256(Hashing.hmacSha256(clusterSecret.getBytes(UTF_8))
                .hashString("tokens", UTF_8)
                .asBytes());
        key = new SecretKeySpec(
                Hashing.hmacSha256(clusterSecret.getBytes(UTF_8))
                        .hashString("connector passwords", UTF_8)
                        .asBytes(),
                "AES");
    }

    /** Returns the key of a user's tokens, which neither {@code userKey} nor the cluster secret reveals alone. */
    public byte[] deriveTokenKey(byte[] userKey) {
        return tokenHash.hashBytes(userKey).asBytes();
    }

    /** Returns catalog at the same version, with each plaintext password replaced by its encryption. */
    public Catalog encryptPasswords(Catalog catalog) {
        Catalog result = catalog;
        for (CatalogConnector connector : catalog.getConnectors()) {
            String password = connector.options().get(CatalogConnector.PASSWORD);
            if (password != null) {
                Map<String, String> options = new HashMap<>(connector.options());
                options.remove(CatalogConnector.PASSWORD);
                if (!password.isEmpty()) {
                    options.put(CatalogConnector.ENCRYPTED_PASSWORD, encryptPassword(password));
                }
                result = result.buildNextVersion()
                        .setVersion(catalog.getVersion())
                        .putConnector(connector.withOptions(options))
                        .build();
            }
        }
        return result;
    }

    /** Returns the plaintext, or throws AUTHENTICATION_FAILED if another key has encrypted it. */
    public String decryptPassword(String encryptedPassword) {
        byte[] bytes = Base64.getDecoder().decode(encryptedPassword);
        try {
            return new String(
                    createCipher(Cipher.DECRYPT_MODE, bytes).doFinal(bytes, HEADER_BYTES, bytes.length - HEADER_BYTES),
                    UTF_8);
        } catch (GeneralSecurityException _) {
            throw new LockstepException(
                    ErrorCode.AUTHENTICATION_FAILED,
                    "the password was encrypted under another cluster secret; set it again with ALTER SOURCE or ALTER SINK");
        }
    }

    private String encryptPassword(String password) {
        byte[] header = new byte[HEADER_BYTES];
        new SecureRandom().nextBytes(header);
        header[0] = FORMAT_VERSION;
        try {
            byte[] ciphertext = createCipher(Cipher.ENCRYPT_MODE, header).doFinal(password.getBytes(UTF_8));
            return Base64.getEncoder().encodeToString(Bytes.concat(header, ciphertext));
        } catch (GeneralSecurityException failure) {
            throw new IllegalStateException("the JDK lacks AES-GCM", failure);
        }
    }

    private Cipher createCipher(int mode, byte[] header) throws GeneralSecurityException {
        Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
        cipher.init(mode, key, new GCMParameterSpec(TAG_BITS, header, 1, NONCE_BYTES));
        cipher.updateAAD(header, 0, 1);
        return cipher;
    }
}
