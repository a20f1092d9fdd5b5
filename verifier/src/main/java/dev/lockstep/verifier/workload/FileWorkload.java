package dev.lockstep.verifier.workload;

import dev.lockstep.verifier.model.Change;
import dev.lockstep.verifier.protocol.JsonText;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.StringJoiner;
import java.util.stream.Stream;

/** A user's schema and views, with transactions in the HTTP interface's format. Each line is sent once. */
public final class FileWorkload implements Workload {
    private final List<Path> scriptFiles;
    private final Optional<Path> initialDataFile;
    private final BufferedReader traffic;

    public FileWorkload(List<Path> scriptFiles, Optional<Path> initialDataFile, Path trafficFile) throws IOException {
        this.scriptFiles = scriptFiles;
        this.initialDataFile = initialDataFile;
        this.traffic = Files.newBufferedReader(trafficFile);
    }

    @Override
    public String getScript() throws IOException {
        StringJoiner script = new StringJoiner("\n;\n");
        for (Path file : scriptFiles) {
            script.add(Files.readString(file));
        }
        return script.toString();
    }

    @Override
    @SuppressWarnings("StreamResourceLeak")
    public Stream<List<Change>> openInitialData() throws IOException {
        return initialDataFile.isEmpty()
                ? Stream.empty()
                : Files.lines(initialDataFile.get())
                        .filter(line -> !line.isBlank())
                        .map(FileWorkload::parseLine);
    }

    @Override
    public List<List<Change>> generateTransactions(Random random, int count) {
        return readLines(count).stream().map(FileWorkload::parseLine).toList();
    }

    /** The SQL transactions change only the order witness. */
    @Override
    public List<Change> generateSqlTransaction(Random random) {
        return List.of();
    }

    @Override
    public List<Change> generateCommutingTransaction(Random random) {
        return List.of();
    }

    @Override
    public void close() throws IOException {
        traffic.close();
    }

    private synchronized List<String> readLines(int count) {
        return traffic.lines().filter(line -> !line.isBlank()).limit(count).toList();
    }

    private static List<Change> parseLine(String line) {
        try {
            return JsonText.parseTransaction(line.startsWith("\uFEFF") ? line.substring(1) : line);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }
}
