package dev.lockstep.connectors.runtime;

import com.google.common.net.InetAddresses;

/** Decides to which hosts a connector may connect without verified TLS by default. */
public final class Hosts {
    private Hosts() {}

    /** It resolves no name, since whoever can forge a server may forge the answer too. An IPv6 address is in brackets. */
    public static boolean isLoopback(String host) {
        return host.equalsIgnoreCase("localhost")
                || (InetAddresses.isUriInetAddress(host)
                        && InetAddresses.forUriString(host).isLoopbackAddress());
    }
}
