package dev.lockstep.transport.rpc;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.Lane;
import dev.lockstep.transport.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class MessengerTest {
    private record Operand(int value) {}

    private static final RpcType<Operand, Operand> INVERT = RpcType.of(1, Lane.LIVE, Operand.class, Operand.class);
    private static final Address SERVER = new Address("server", 1);
    private static final Address CLIENT = new Address("client", 1);

    private final Simulation simulation = new Simulation(1);
    private final List<Messenger> clients = new ArrayList<>();

    @BeforeEach
    void startNodes() {
        simulation.addNode(CLIENT, environment -> clients.add(new Messenger(environment)));
        simulation.addNode(
                SERVER,
                environment -> new Messenger(environment).register(INVERT, (_, operand) -> {
                    if (operand.value == 0) {
                        throw new LockstepException(ErrorCode.DIVISION_BY_ZERO, "value=0");
                    }
                    return CompletableFuture.completedFuture(new Operand(100 / operand.value));
                }));
    }

    @Test
    void returnsResponse() {
        assertEquals(new Operand(25), callServer(4).join());
    }

    @Test
    void propagatesErrorCode() {
        LockstepException failure =
                assertInstanceOf(LockstepException.class, callServer(0).exceptionNow());
        assertEquals(ErrorCode.DIVISION_BY_ZERO, failure.getCode());
    }

    @Test
    void timesOutWhenResponseIsLost() {
        simulation.getNetwork().blockOneWay(List.of(SERVER), List.of(CLIENT));
        assertInstanceOf(RpcTimeoutException.class, callServer(4).exceptionNow());
    }

    @Test
    void dropsMalformedMessages() {
        for (byte[] message : List.of(new byte[3], new byte[] {0, 0, 1, 0, 0, 0, 0, 0, 0, 0, 0, 9})) {
            clients.getFirst().getEnvironment().getNetwork().sendMessage(SERVER, Lane.LIVE, message);
        }
        assertEquals(new Operand(25), callServer(4).join());
    }

    private CompletableFuture<Operand> callServer(int value) {
        var result = clients.getFirst().call(SERVER, INVERT, new Operand(value), Duration.ofSeconds(1));
        simulation.runUntil(result::isDone, Duration.ofSeconds(2));
        return result;
    }
}
