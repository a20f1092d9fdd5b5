package dev.lockstep.cli;

import dev.lockstep.cli.backup.BackupCommand;
import dev.lockstep.cli.backup.RestoreCommand;
import dev.lockstep.cli.bench.BenchCommand;
import dev.lockstep.cli.bench.DemoCommand;
import dev.lockstep.cli.bench.IsolationCommand;
import dev.lockstep.cli.cluster.ClusterCommand;
import dev.lockstep.cli.node.CertificatesCommand;
import dev.lockstep.cli.node.NodeCommand;
import dev.lockstep.cli.options.DurationConverter;
import dev.lockstep.cli.verify.VerifyCommand;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.transport.Address;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The {@code lockstep} command. */
@Command(
        name = "lockstep",
        description = "A distributed incremental view engine that never shows a half-applied transaction.",
        version = "Lockstep 0.3.0",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        scope = ScopeType.INHERIT,
        subcommands = {
            DemoCommand.class,
            ClusterCommand.class,
            NodeCommand.class,
            BackupCommand.class,
            RestoreCommand.class,
            CertificatesCommand.class,
            BenchCommand.class,
            IsolationCommand.class,
            VerifyCommand.class
        })
public final class Main {
    private Main() {}

    public static void main(String[] arguments) {
        System.exit(createCommandLine().execute(arguments));
    }

    public static CommandLine createCommandLine() {
        return new CommandLine(new Main())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setUsageHelpAutoWidth(true)
                .registerConverter(Duration.class, new DurationConverter())
                .registerConverter(Address.class, Address::parse)
                .setExecutionExceptionHandler((failure, commandLine, _) -> reportFailure(failure, commandLine));
    }

    /** Prints a stack trace only for a failure that the user cannot have caused. */
    private static int reportFailure(Exception failure, CommandLine commandLine) {
        LockstepException exception = LockstepException.from(failure);
        Throwable cause = exception.getCause();
        if (exception.getCode() != ErrorCode.INTERNAL_ERROR
                || cause instanceof IOException
                || cause instanceof UncheckedIOException) {
            commandLine.getErr().println("lockstep: " + exception.getMessage());
        } else if (cause instanceof IllegalArgumentException) {
            commandLine.getErr().println("lockstep: " + cause.getMessage());
        } else {
            failure.printStackTrace(commandLine.getErr());
        }
        return 1;
    }
}
