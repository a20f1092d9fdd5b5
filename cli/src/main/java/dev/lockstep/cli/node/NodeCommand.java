package dev.lockstep.cli.node;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import dev.lockstep.cli.Main;
import dev.lockstep.cli.options.AccessOptions;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.sequencer.NodeDescriptor;
import dev.lockstep.sequencer.NodeRole;
import dev.lockstep.server.ClusterAccess;
import dev.lockstep.server.Node;
import dev.lockstep.transport.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

/** {@code lockstep node}. */
@Command(
        name = "node",
        sortOptions = false,
        defaultValueProvider = ConfigurationFile.class,
        description = "Run one node in the foreground.")
public final class NodeCommand implements Callable<Integer> {
    private static final int DEFAULT_PORT = 7400;
    private static final Set<String> OWN_OPTION_NAMES = Set.of("config", "role", "address", "data-directory");
    private static final Set<String> REMOTE_OPTION_NAMES = Set.of("certificates", "http-port");

    @Option(
            names = ConfigurationFile.OPTION_NAME,
            paramLabel = "FILE",
            description = "A file of name=value lines, with these options' names. The command line overrides it.")
    @Nullable
    Path configurationFile;

    @Option(names = "--role", description = "sequencer, log, worker or gateway.")
    private @Nullable NodeRole role;

    @Mixin
    private final AccessOptions accessOptions = new AccessOptions();

    @Option(
            names = "--address",
            paramLabel = "HOST:PORT",
            description = "How other nodes reach this one; its identity. Default: the host name and port "
                    + DEFAULT_PORT + ".")
    private @Nullable Address address;

    @Option(
            names = "--bind",
            paramLabel = "HOST",
            description = "The interface to listen on. Default: all, or loopback for a loopback address.")
    private @Nullable String bindHost;

    @Option(names = "--data-directory", paramLabel = "DIRECTORY", description = "The node's files.")
    private Path dataDirectory = Path.of("data");

    @Option(names = "--name", description = "A label for operators. Default: the address.")
    private @Nullable String name;

    @Option(names = "--zone", description = "Copies and replicas go to different zones where possible.")
    private String zone = "";

    @Option(
            names = "--machine",
            description = "Copies and replicas go to different machines. Default: the address's host.")
    private @Nullable String machine;

    @Mixin
    private final RoleOptions roleOptions = new RoleOptions();

    /** Refuses options, by their names without dashes, with which not every node of a cluster could start. */
    public static void checkSharedOptions(Map<String, String> options) {
        CommandLine commandLine = Main.createCommandLine();
        List<String> arguments = new ArrayList<>(List.of("node"));
        options.forEach((name, value) -> {
            checkArgument(!OWN_OPTION_NAMES.contains(name), "option=%s must differ between nodes", name);
            checkArgument(
                    !REMOTE_OPTION_NAMES.contains(name),
                    "option=%s does not apply to a local cluster, which listens on loopback ports of its own without TLS;"
                            + " remove it with '--node-option %s=', or run each node with 'lockstep node'",
                    name,
                    name);
            arguments.add("--" + name + "=" + value);
        });
        try {
            commandLine.parseArgs(arguments.toArray(String[]::new));
        } catch (ParameterException failure) {
            throw new LockstepException(ErrorCode.INVALID_PARAMETER_VALUE, "--node-option: " + failure.getMessage());
        }
        requireNonNull(commandLine.getSubcommands().get("node"))
                .<NodeCommand>getCommand()
                .roleOptions
                .checkValues();
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (role == null) {
            throw new LockstepException(ErrorCode.INVALID_PARAMETER_VALUE, "--role is required");
        }
        ClusterAccess access = accessOptions.createAccess();
        Address ownAddress = address != null
                ? address
                : new Address(InetAddress.getLocalHost().getHostName(), DEFAULT_PORT);
        boolean isLoopback =
                ownAddress.host().equals("localhost") || ownAddress.host().startsWith("127.");
        Node.start(
                new NodeDescriptor(
                        Objects.requireNonNullElse(name, ownAddress.toString()),
                        role,
                        zone,
                        Objects.requireNonNullElse(machine, ownAddress.host())),
                access.createNodeOptions(
                        ownAddress,
                        Objects.requireNonNullElse(bindHost, isLoopback ? ownAddress.host() : "0.0.0.0"),
                        dataDirectory),
                access.sequencers(),
                roleOptions.createSettings(role, access.sequencers(), dataDirectory, accessOptions));
        ClassArchive.createAfterWarmUp();
        Thread.currentThread().join();
        return 0;
    }
}
