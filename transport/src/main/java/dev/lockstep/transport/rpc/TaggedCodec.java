package dev.lockstep.transport.rpc;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;

/** Encodes the values of one Java type as Protobuf fields. */
interface TaggedCodec {
    void writeField(CodedOutputStream output, int fieldNumber, Object value) throws IOException;

    /** Reads the value of a field whose tag has just been read. */
    Object readValue(CodedInputStream input) throws IOException;
}
