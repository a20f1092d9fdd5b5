package dev.lockstep.transport;

import java.util.Comparator;

/** The host and port on which a node receives messages from other nodes. */
public record Address(String host, int port) implements Comparable<Address> {
    private static final Comparator<Address> ORDER =
            Comparator.comparing(Address::host).thenComparingInt(Address::port);

    /** Parses {@code HOST:PORT}. */
    public static Address parse(String text) {
        int separatorIndex = text.lastIndexOf(':');
        String port = text.substring(separatorIndex + 1);
        if (separatorIndex <= 0 || !port.matches("[0-9]{1,5}") || Integer.parseInt(port) > 65_535) {
            throw new IllegalArgumentException("address=%s is not of the form HOST:PORT".formatted(text));
        }
        return new Address(text.substring(0, separatorIndex), Integer.parseInt(port));
    }

    @Override
    public int compareTo(Address other) {
        return ORDER.compare(this, other);
    }

    @Override
    public String toString() {
        return host + ":" + port;
    }
}
