package dev.lockstep.verifier.fault;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import java.nio.file.Path;

/** One entry of {@code lockstep cluster status --json}. */
record Node(JsonNode fields) {

    enum Role {
        SEQUENCER,
        LOG,
        WORKER,
        GATEWAY
    }

    String getId() {
        return fields.path("id").asText();
    }

    Role getRole() {
        return Role.valueOf(Ascii.toUpperCase(fields.path("role").asText()));
    }

    long getPid() {
        return fields.path("pid").asLong();
    }

    Path getDataDirectory() {
        return Path.of(fields.path("data_directory").asText());
    }

    boolean isRunning() {
        return fields.path("state").asText().equals("running");
    }

    boolean isLeader() {
        return fields.path("is_leader").asBoolean();
    }

    /** Returns -1 for a node in no group. */
    int getReplicaGroup() {
        return fields.path("replica_group").asInt(-1);
    }

    /** Returns "default" for a node that is not a worker. */
    String getPool() {
        return fields.path("pool").asText("default");
    }

    boolean isInDefaultPool() {
        return getPool().equals("default");
    }

    boolean isDrained() {
        return getHealth().equals("drained") || fields.path("drained").asBoolean();
    }

    /** Returns whether, by the operations manual, the next node may now lose its disk. */
    boolean isHealthy() {
        return isRunning()
                && (isDrained()
                        || switch (getRole()) {
                            case SEQUENCER -> fields.path("caught_up").asBoolean();
                            case LOG ->
                                getHealth().equals("up")
                                        && fields.path("unverified_blob_count").asInt(-1) == 0;
                            case WORKER ->
                                getHealth().equals("serving") || getHealth().equals("spare");
                            case GATEWAY -> getHealth().equals("up");
                        });
    }

    private String getHealth() {
        return fields.path("health").asText();
    }

    @Override
    public String toString() {
        return getId();
    }
}
