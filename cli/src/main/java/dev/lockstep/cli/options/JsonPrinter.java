package dev.lockstep.cli.options;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;

/** Prints the output of {@code --json}, on one line. */
public final class JsonPrinter {
    private JsonPrinter() {}

    public static void printJson(Object value) throws JsonProcessingException {
        System.out.println(new ObjectMapper().writeValueAsString(value));
    }
}
