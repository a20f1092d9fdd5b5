package dev.lockstep.verifier.protocol;

/** An epoch that the cluster has issued to a producer. */
public record ProducerEpoch(String producerId, String id) {}
