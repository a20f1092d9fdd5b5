package dev.lockstep.cli.verify;

import dev.lockstep.cli.bench.TemporaryCluster;
import dev.lockstep.cli.options.LocalClusterOptions;
import dev.lockstep.client.ClientConfiguration;
import dev.lockstep.verifier.fault.LocalCluster;
import dev.lockstep.verifier.protocol.Gateway;
import dev.lockstep.verifier.protocol.JavaClient;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that choose the cluster to verify. */
final class TargetOptions {
    @Option(
            names = "--http-url",
            split = ",",
            paramLabel = "URL",
            description = "Each gateway's HTTP port, as http[s]://USER:PASSWORD@HOST:PORT.")
    private List<URI> httpUrls = new ArrayList<>();

    @Option(
            names = "--sql-url",
            split = ",",
            paramLabel = "URL",
            description = "Their SQL ports in the same order, as postgresql://USER:PASSWORD@HOST:PORT/lockstep.")
    private List<URI> sqlUrls = new ArrayList<>();

    @Option(
            names = "--client-url",
            paramLabel = "URL",
            description = "To verify the Java client too: lockstep[s]://USER:PASSWORD@HOST:PORT[,HOST:PORT...].")
    private Optional<String> clientUrl = Optional.empty();

    @Option(
            names = "--ca-file",
            paramLabel = "FILE",
            description = "The certificate authority of gateways that use TLS.")
    private Optional<Path> authorityFile = Optional.empty();

    @Option(names = "--data-directory", paramLabel = "DIRECTORY", description = "A running local cluster.")
    private Optional<Path> dataDirectory = Optional.empty();

    @Mixin
    private LocalClusterOptions clusterOptions = new LocalClusterOptions();

    boolean isTemporary() {
        return httpUrls.isEmpty() && dataDirectory.isEmpty();
    }

    /** Starts a cluster if none is given. It is deleted when the process exits. */
    Optional<LocalCluster> openLocalCluster() throws IOException, InterruptedException {
        Optional<Path> directory = isTemporary()
                ? Optional.of(TemporaryCluster.start(clusterOptions).getDirectory())
                : dataDirectory;
        return directory.map(path -> new LocalCluster(LocalClusterOptions.getLauncher(), path));
    }

    Optional<JavaClient.Factory> createClientFactory(Optional<LocalCluster> cluster)
            throws IOException, InterruptedException {
        Optional<String> url = cluster.isPresent() ? Optional.of(cluster.get().getClientUrl()) : clientUrl;
        return url.map(ClientConfiguration::fromUrl)
                .map(base -> (userName, password) -> new VerifiedJavaClient(base, userName, password));
    }

    List<Gateway> openGateways(Optional<LocalCluster> cluster) throws IOException, InterruptedException {
        if (httpUrls.size() != sqlUrls.size()) {
            throw new IllegalArgumentException(
                    "--http-url has %d values, but --sql-url has %d".formatted(httpUrls.size(), sqlUrls.size()));
        }
        List<Gateway.Urls> allUrls = cluster.isPresent()
                ? cluster.get().getGatewayUrls()
                : IntStream.range(0, httpUrls.size())
                        .mapToObj(index -> new Gateway.Urls(httpUrls.get(index), sqlUrls.get(index)))
                        .toList();
        List<Gateway> gateways = new ArrayList<>();
        for (Gateway.Urls urls : allUrls) {
            gateways.add(new Gateway(urls, authorityFile));
        }
        return gateways;
    }
}
