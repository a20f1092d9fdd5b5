package dev.lockstep.server;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.gateway.access.AdministratorPassword;
import dev.lockstep.plan.catalog.Catalog;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Creates and reads passwords and the cluster secret, which stay in files so that no command line shows them. */
public final class Secrets {
    public static final String PASSWORD_FILE = "password";
    public static final String SECRET_FILE = "secret";

    private static final int SECRET_SIZE_BYTES = 24;

    private Secrets() {}

    /** Returns the file's content without surrounding white space. */
    public static String readSecret(Path file) throws IOException {
        String secret = Files.readString(file).strip();
        if (secret.isEmpty()) {
            throw LockstepException.format(ErrorCode.INVALID_PARAMETER_VALUE, "the secret file %s is empty", file);
        }
        return secret;
    }

    /** Returns the change of a catalog that sets the administrator's password to that in {@code passwordFile}, unless that is null. */
    public static UnaryOperator<Catalog> createPasswordChange(@Nullable Path passwordFile) throws IOException {
        return passwordFile == null
                ? UnaryOperator.identity()
                : new AdministratorPassword(readSecret(passwordFile))::applyTo;
    }

    /** Creates a random password and a random cluster secret in {@code directory}, unless they exist. */
    public static void createSecrets(Path directory) throws IOException {
        createSecretIfAbsent(directory.resolve(PASSWORD_FILE));
        createSecretIfAbsent(directory.resolve(SECRET_FILE));
    }

    private static void createSecretIfAbsent(Path file) throws IOException {
        if (!Files.exists(file)) {
            byte[] bytes = new byte[SECRET_SIZE_BYTES];
            new SecureRandom().nextBytes(bytes);
            writePrivateFile(file, HexFormat.of().formatHex(bytes));
        }
    }

    /** Replaces the file atomically and durably, with mode 0600. */
    public static void writePrivateFile(Path file, String content) throws IOException {
        Path parent = file.toAbsolutePath().resolveSibling("");
        Path temporaryFile = Files.createTempFile(
                parent, null, null, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        Files.writeString(temporaryFile, content + "\n", StandardOpenOption.WRITE, StandardOpenOption.SYNC);
        Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
        try (FileChannel directory = FileChannel.open(parent)) {
            directory.force(true);
        }
    }
}
