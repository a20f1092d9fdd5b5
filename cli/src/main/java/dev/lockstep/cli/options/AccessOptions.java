package dev.lockstep.cli.options;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.server.ClusterAccess;
import dev.lockstep.server.Secrets;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.tls.ClusterCertificates;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options by which a node or a tool reaches a cluster on other machines. */
public final class AccessOptions {
    @Option(
            names = "--join",
            split = ",",
            paramLabel = "HOST:PORT",
            description = "The sequencers' addresses.",
            showDefaultValue = picocli.CommandLine.Help.Visibility.NEVER)
    private List<Address> sequencers = new ArrayList<>();

    @Option(
            names = "--certificates",
            paramLabel = "DIRECTORY",
            description = "The output of 'lockstep certificates': TLS files, secret and password.")
    private @Nullable Path certificatesDirectory;

    @Option(
            names = "--secret-file",
            paramLabel = "FILE",
            description = "The secret that all nodes share. Default: 'secret' in --certificates.")
    private @Nullable Path secretFile;

    @Option(names = "--allow-plaintext", description = "Permit traffic beyond loopback without TLS.")
    private boolean allowPlaintext;

    public boolean hasSequencers() {
        return !sequencers.isEmpty();
    }

    @Nullable
    Path getSecretFile() {
        return secretFile;
    }

    public ClusterAccess createAccess() throws IOException {
        if (!hasSequencers()) {
            throw new LockstepException(ErrorCode.INVALID_PARAMETER_VALUE, "--join is required");
        }
        return new ClusterAccess(
                sequencers,
                readSecret(secretFile, Secrets.SECRET_FILE, "--secret-file"),
                certificatesDirectory == null ? null : ClusterCertificates.load(certificatesDirectory),
                allowPlaintext);
    }

    /** Reads {@code file}, or else {@code defaultName} in the certificates directory. */
    public String readSecret(@Nullable Path file, String defaultName, String optionName) throws IOException {
        if (file != null) {
            return Secrets.readSecret(file);
        }
        if (certificatesDirectory == null) {
            throw LockstepException.format(
                    ErrorCode.INVALID_PARAMETER_VALUE, "%s or --certificates is required", optionName);
        }
        return Secrets.readSecret(certificatesDirectory.resolve(defaultName));
    }
}
