package dev.lockstep.cli.cluster;

import dev.lockstep.server.StatusReport;
import dev.lockstep.server.local.LocalCluster;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/** Describes a cluster for a person. */
public final class StatusPrinter {
    private static final List<String> COLUMNS =
            List.of("id", "address", "pid", "state", "health", "is_leader", "replica_group", "lag_ms", "state_bytes");

    private StatusPrinter() {}

    public static void printConnectionHelp(LocalCluster cluster) throws IOException {
        Map<String, String> urls = cluster.getUrls(cluster.listGatewayPorts().getFirst());
        System.out.printf("  SQL:          psql %s%n", urls.get("sql_url"));
        URI httpUrl = URI.create(Objects.requireNonNull(urls.get("http_url")));
        System.out.printf(
                "  Web console:  http://%s:%d/#user=%s%n",
                httpUrl.getHost(), httpUrl.getPort(), httpUrl.getRawUserInfo().replaceFirst(":", "&password="));
        System.out.printf("  Java client:  %s%n", cluster.getClientUrl());
    }

    static void printStatus(StatusReport report) {
        report.getClusterFields()
                .forEach((name, value) -> System.out.println(name + ": " + Objects.toString(value, "-")));
        System.out.println();
        printRow(report, name -> name);
        report.getNodes().forEach(node -> printRow(report, name -> Objects.toString(node.get(name), "-")));
    }

    private static void printRow(StatusReport report, UnaryOperator<String> cells) {
        System.out.println(COLUMNS.stream()
                .map(name -> String.format("%-" + getWidth(report, name) + "s", cells.apply(name)))
                .collect(Collectors.joining("  "))
                .stripTrailing());
    }

    private static int getWidth(StatusReport report, String name) {
        return report.getNodes().stream()
                .mapToInt(node -> Objects.toString(node.get(name), "").length())
                .reduce(name.length(), Math::max);
    }
}
