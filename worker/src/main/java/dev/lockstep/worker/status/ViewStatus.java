package dev.lockstep.worker.status;

import dev.lockstep.dataflow.ViewUsage;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One view on some shards.
 *
 * @param usage for a suspended view, as it was at the suspension
 * @param suspensionReason null while the view is maintained
 */
public record ViewStatus(
        String name, ViewUsage usage, @Nullable String suspensionReason) {
    /** Returns the status on these shards together with those of {@code other}. */
    public ViewStatus addStatus(ViewStatus other) {
        return new ViewStatus(
                name,
                usage.addUsage(other.usage),
                suspensionReason != null ? suspensionReason : other.suspensionReason);
    }

    /** Returns the fields of this view in a status report, by their JSON names. */
    public Map<String, Object> describeFields() {
        Map<String, Object> fields = new LinkedHashMap<>();
        fields.put("name", name);
        fields.put("state", suspensionReason == null ? "running" : "suspended");
        fields.put("cpu_ms", usage.cpuNanos() / 1_000_000);
        fields.put("own_state_bytes", usage.ownStateBytes());
        if (suspensionReason != null) {
            fields.put("reason", suspensionReason);
        }
        return fields;
    }
}
