package dev.lockstep.verifier.model;

import java.util.List;

/**
 * The relations of a run.
 *
 * @param statements the DDL that creates them, in order
 */
public record Schema(List<Table> tables, List<View> views, List<String> statements) {
    public static String getMirrorName(String tableName) {
        return "verify_mirror_" + tableName;
    }

    public View getMirror(String tableName) {
        String name = getMirrorName(tableName);
        return views.stream()
                .filter(view -> view.name().equals(name))
                .findFirst()
                .orElseThrow();
    }

    public Table getTable(String name) {
        return tables.stream()
                .filter(table -> table.name().equals(name))
                .findFirst()
                .orElseThrow();
    }

    public List<View> getViews(View.Kind kind) {
        return views.stream().filter(view -> view.kind() == kind).toList();
    }
}
