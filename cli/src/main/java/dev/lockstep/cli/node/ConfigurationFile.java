package dev.lockstep.cli.node;

import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.IDefaultValueProvider;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;

/** Supplies the options that the command line omits from the properties file that {@code --config} names. */
public final class ConfigurationFile implements IDefaultValueProvider {
    static final String OPTION_NAME = "--config";

    private @Nullable Properties properties;

    @Override
    public @Nullable String defaultValue(ArgSpec argument) {
        CommandSpec command = argument.command();
        Path file = command.findOption(OPTION_NAME).getValue();
        if (file == null || !(argument instanceof OptionSpec option)) {
            return null;
        }
        if (properties == null) {
            properties = readProperties(file, command);
        }
        String value = properties.getProperty(option.longestName().substring(2));
        return value == null ? null : value.strip();
    }

    private static Properties readProperties(Path file, CommandSpec command) {
        Properties loaded = new Properties();
        try (Reader reader = Files.newBufferedReader(file)) {
            loaded.load(reader);
        } catch (IOException failure) {
            throw new ParameterException(command.commandLine(), "Cannot read " + file + ": " + failure, failure);
        }
        for (String name : loaded.stringPropertyNames()) {
            if (command.findOption("--" + name) == null) {
                throw new ParameterException(command.commandLine(), "Unknown option '%s' in %s".formatted(name, file));
            }
        }
        return loaded;
    }
}
