package dev.lockstep.worker.exchange;

import dev.lockstep.transport.rpc.Messenger.EncodedMessage;

/** A message that may be sent again; {@code sequence} and {@code offsetBytes} count what its link queued before it. */
record RetainedMessage(EncodedMessage message, long sequence, long offsetBytes) {}
