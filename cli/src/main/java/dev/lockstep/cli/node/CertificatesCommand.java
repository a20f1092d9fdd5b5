package dev.lockstep.cli.node;

import dev.lockstep.server.Secrets;
import dev.lockstep.transport.tls.ClusterCertificates;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

/** {@code lockstep certificates}. */
@Command(
        name = "certificates",
        description = "Create a cluster's TLS certificates, its secret and its administrator's password.")
public final class CertificatesCommand implements Callable<Integer> {
    @Option(names = "--output-directory", paramLabel = "DIRECTORY", description = "Where to create the files.")
    private Path outputDirectory = Path.of("certificates");

    @Option(
            names = "--hosts",
            split = ",",
            paramLabel = "HOST",
            showDefaultValue = Visibility.NEVER,
            description = "The names and IP addresses by which clients reach the gateways.")
    private List<String> hosts = new ArrayList<>();

    @Override
    public Integer call() throws IOException {
        ClusterCertificates.create(outputDirectory, hosts);
        Secrets.createSecrets(outputDirectory);
        System.out.printf(
                "Copy %s to every node and pass it as --certificates. Clients need only its %s.%n",
                outputDirectory, ClusterCertificates.AUTHORITY_FILE);
        return 0;
    }
}
