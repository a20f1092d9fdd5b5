package dev.lockstep.transport;

/** The consecutive parts of a transaction's visible latency, each with the name of its timer. */
public enum LatencyStage {
    /** A gateway collects segments for a blob. */
    BATCH("lockstep.gateway.batch"),
    /** A majority of the blob's log nodes stores it. */
    LOG_WRITE("lockstep.gateway.log.write"),
    /** A submission waits at the leader for the next timestamp. */
    SEQUENCER_QUEUE("lockstep.sequencer.queue"),
    /** Raft commits the timestamp. */
    COMMIT("lockstep.sequencer.commit"),
    /** A worker that has the record waits for its input. */
    INPUT_READ("lockstep.worker.input.read"),
    /** Complete input waits for the previous step. */
    INPUT_QUEUE("lockstep.worker.input.queue"),
    /** The shards run the stages of the step. */
    COMPUTE("lockstep.worker.step.compute"),
    /** The shards wait for the messages of other groups. */
    EXCHANGE("lockstep.worker.step.exchange"),
    /** A worker selects and encodes the output for its subscribers. */
    OUTPUT("lockstep.worker.output"),
    /** A gateway waits until the output's seal is durable. */
    SEAL("lockstep.gateway.seal"),
    /** A gateway queues the events of the feeds that are due. */
    FAN_OUT("lockstep.gateway.fan.out");

    private final String metricName;

    LatencyStage(String metricName) {
        this.metricName = metricName;
    }

    public String getMetricName() {
        return metricName;
    }

    public StageTimer createTimer(Environment environment) {
        return new StageTimer(environment.getClock(), environment.getMetrics().timer(metricName));
    }
}
