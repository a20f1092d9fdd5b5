package dev.lockstep.verifier.protocol;

import java.io.Closeable;
import java.io.IOException;

/** One connection that can read relations. */
public interface ReadConnection extends Closeable {
    ReadRequest.Result readRelations(ReadRequest request) throws IOException, InterruptedException;
}
