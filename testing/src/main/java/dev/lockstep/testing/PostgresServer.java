package dev.lockstep.testing;

import com.google.common.base.Suppliers;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * A throwaway PostgreSQL server on a free loopback port, with the C collation, UTC, trust authentication and no fsync.
 * PostgreSQL refuses to run as root, so under root its processes run as the user {@code postgres}.
 *
 * <p>The binaries come from the directory in {@code POSTGRES_BIN}, else from Debian's location, else from {@code PATH}.
 */
public final class PostgresServer implements AutoCloseable {
    private static final String USER_NAME = "postgres";
    private static final Path DEBIAN_BINARY_DIRECTORY = Path.of("/usr/lib/postgresql/15/bin");
    private static final boolean IS_ROOT = System.getProperty("user.name").equals("root");
    private static final AtomicInteger DATABASE_COUNT = new AtomicInteger();
    private static final Supplier<PostgresServer> SHARED = Suppliers.memoize(PostgresServer::start);

    private final Path directory;
    private final int port;

    private UnaryOperator<String> programFinder = PostgresServer::getProgram;

    private PostgresServer(Path directory, int port) {
        this.directory = directory;
        this.port = port;
    }

    /** Returns one server for the whole JVM. Callers isolate themselves with {@link #createDatabase} and do not close it. */
    public static PostgresServer getShared() {
        return SHARED.get();
    }

    /**
     * Creates and starts a server, which is closed when the JVM exits at the latest.
     *
     * @param settings additional lines for postgresql.conf, such as {@code wal_level = logical}
     */
    public static PostgresServer start(String... settings) {
        return start(PostgresServer::getProgram, settings);
    }

    /** Starts a server of the newest release, if {@code POSTGRES_NEWEST_BIN} names the directory of its binaries. */
    public static Optional<PostgresServer> startNewest(String... settings) {
        return Optional.ofNullable(System.getenv("POSTGRES_NEWEST_BIN"))
                .map(binaryDirectory ->
                        start(name -> Path.of(binaryDirectory, name).toString(), settings));
    }

    private static PostgresServer start(UnaryOperator<String> programFinder, String[] settings) {
        try {
            PostgresServer server = createServer(ReservedPorts.reservePort());
            server.programFinder = programFinder;
            server.initializeDataDirectory(List.of(settings));
            server.restart();
            return server;
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** Starts a server on a copy of {@code dataDirectory}, whose settings name {@code port}. */
    public static PostgresServer startFromCopy(Path dataDirectory, int port) throws IOException {
        PostgresServer server = createServer(port);
        String copy = server.getDataDirectory().toString();
        server.runCommand(List.of("cp", "-a", dataDirectory.toString(), copy));
        server.runCommand(List.of("chown", "-R", "--reference=.", copy));
        server.restart();
        return server;
    }

    /** Starts a streaming standby of this server, which logs in as {@code userName}. */
    public PostgresServer startStandby(String userName) throws IOException {
        PostgresServer standby = createServer(ReservedPorts.reservePort());
        standby.programFinder = programFinder;
        standby.runProgram(
                "pg_basebackup",
                "--dbname=host=127.0.0.1 port=%d user=%s".formatted(port, userName),
                "--write-recovery-conf",
                "--checkpoint=fast",
                "--no-sync");
        Files.write(
                standby.getDataDirectory().resolve("postgresql.conf"),
                List.of("port = " + standby.port, "hot_standby_feedback = on"),
                StandardOpenOption.APPEND);
        standby.restart();
        return standby;
    }

    private static PostgresServer createServer(int port) throws IOException {
        Path directory = Files.createTempDirectory("lockstep-postgres");
        if (IS_ROOT) {
            Files.setOwner(
                    directory,
                    directory.getFileSystem().getUserPrincipalLookupService().lookupPrincipalByName(USER_NAME));
        }
        PostgresServer server = new PostgresServer(directory, port);
        Runtime.getRuntime().addShutdownHook(new Thread(server::close));
        return server;
    }

    /** Returns the command for one of PostgreSQL's programs, such as {@code psql} or {@code pgbench}. */
    public static String getProgram(String name) {
        String configured = System.getenv("POSTGRES_BIN");
        Path program = (configured == null ? DEBIAN_BINARY_DIRECTORY : Path.of(configured)).resolve(name);
        return Files.isExecutable(program) ? program.toString() : name;
    }

    public int getPort() {
        return port;
    }

    public String getJdbcUrl(String databaseName) {
        return "jdbc:postgresql://127.0.0.1:%d/%s?user=%s".formatted(port, databaseName, USER_NAME);
    }

    /** Connects to a database in the time zone UTC, whatever the JVM's zone is. */
    public Connection connect(String databaseName) throws SQLException {
        Connection connection = DriverManager.getConnection(getJdbcUrl(databaseName));
        try (Statement statement = connection.createStatement()) {
            statement.execute("SET TIME ZONE 'UTC'");
        }
        return connection;
    }

    /** Creates an empty database and returns its name. */
    public String createDatabase() throws SQLException {
        String name = "test_" + DATABASE_COUNT.incrementAndGet();
        try (Connection connection = connect("postgres");
                Statement statement = connection.createStatement()) {
            statement.execute("CREATE DATABASE " + name);
        }
        return name;
    }

    /** Stops the server as in a crash: without a checkpoint, so that the next start runs recovery. */
    public synchronized void crash() {
        if (Files.exists(getDataDirectory().resolve("postmaster.pid"))) {
            runProgram("pg_ctl", "--mode=immediate", "stop");
        }
    }

    /** Starts the stopped server on its previous port and waits until it accepts connections. */
    public synchronized void restart() {
        try {
            runProgram("pg_ctl", "--log=" + directory.resolve("server.log"), "start");
        } catch (IllegalStateException failure) {
            throw new IllegalStateException(
                    "the server with port=%d has not started: %s"
                            .formatted(port, runCommand(List.of("tail", "server.log"))),
                    failure);
        }
    }

    /** Stops the server and copies its files, as a disk snapshot does. */
    public synchronized void saveBackup() {
        crash();
        runCommand(List.of("cp", "-a", "data", "backup"));
    }

    /** Stops the server and replaces its files with those of {@link #saveBackup}. */
    public synchronized void restoreBackup() {
        crash();
        runCommand(List.of("rm", "-r", "data"));
        runCommand(List.of("mv", "backup", "data"));
    }

    /** Writes a file of the data directory, which only the server's user can read. */
    public void writeFile(String name, String content) throws IOException {
        Path file = Files.writeString(getDataDirectory().resolve(name), content);
        Files.setOwner(file, Files.getOwner(directory));
        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-------"));
    }

    /** Stops the server and deletes its files. */
    @Override
    public synchronized void close() {
        crash();
        try {
            if (Files.exists(directory)) {
                MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private void initializeDataDirectory(List<String> settings) throws IOException {
        runProgram("initdb", "--username=" + USER_NAME, "--auth=trust", "--locale=C", "--encoding=UTF8", "--no-sync");
        List<String> lines = new ArrayList<>(List.of(
                "port = " + port,
                "listen_addresses = '127.0.0.1'",
                "unix_socket_directories = ''",
                "timezone = 'UTC'",
                "fsync = off",
                "jit = off"));
        lines.addAll(settings);
        Files.write(getDataDirectory().resolve("postgresql.conf"), lines, StandardOpenOption.APPEND);
    }

    private Path getDataDirectory() {
        return directory.resolve("data");
    }

    private void runProgram(String name, String... arguments) {
        List<String> command = new ArrayList<>(IS_ROOT ? List.of("runuser", "-u", USER_NAME, "--") : List.of());
        command.addAll(List.of(programFinder.apply(name), "--pgdata=" + getDataDirectory()));
        command.addAll(List.of(arguments));
        runCommand(command);
    }

    private String runCommand(List<String> command) {
        try {
            Process process = new ProcessBuilder(command)
                    .directory(directory.toFile())
                    .redirectErrorStream(true)
                    .start();
            String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
            if (process.waitFor() != 0) {
                throw new IllegalStateException("command=%s failed: %s".formatted(command, output));
            }
            return output;
        } catch (IOException exception) {
            throw new UncheckedIOException(
                    "command=%s cannot run; is PostgreSQL 15 installed?".formatted(command), exception);
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("command=%s was interrupted".formatted(command), exception);
        }
    }
}
