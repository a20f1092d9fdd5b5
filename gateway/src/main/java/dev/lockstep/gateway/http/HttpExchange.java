package dev.lockstep.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import dev.lockstep.change.json.JsonInput;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.gateway.RequestTickets;
import dev.lockstep.gateway.json.JsonSupport;
import dev.lockstep.query.budget.QueryMemory;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.CharConversionException;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One request and its response. One thread at a time writes the response. */
final class HttpExchange {
    static final String JSON_TYPE = "application/json";

    private static final int MAX_JSON_BODY_BYTES = 16 << 20;
    private static final int READ_BLOCK_BYTES = 64 << 10;
    private static final long COPIES_PER_BODY = 8;
    private static final long PROBE_INTERVAL_MILLIS = 60;
    private static final int MAX_PARAMETER_COUNT = 4096;

    final Channel channel;
    final HttpRequest request;
    final RequestBody body;
    final HttpInbox inbox;

    /** The highest timestamp that the connection has seen. */
    final LongAccumulator seenTimestamp;

    private final QueryStringDecoder target;
    private final HttpHeaders responseHeaders = new DefaultHttpHeaders();
    private volatile boolean isResponseStarted;
    private boolean isTicketRedeemed;

    HttpExchange(Channel channel, HttpRequest request, HttpInbox inbox, LongAccumulator seenTimestamp) {
        this.channel = channel;
        this.request = request;
        this.inbox = inbox;
        this.seenTimestamp = seenTimestamp;
        this.body = new RequestBody(inbox, this::sendContinue);
        this.target = new QueryStringDecoder(request.uri(), UTF_8, true, MAX_PARAMETER_COUNT, true);
        responseHeaders
                .set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE)
                .set("x-content-type-options", "nosniff");
    }

    String getPath() {
        return decodeTarget(target::path);
    }

    /** Returns the query parameters, each of which may be given once. */
    Map<String, String> getParameters() {
        Map<String, String> parameters = new LinkedHashMap<>();
        decodeTarget(target::parameters).forEach((name, values) -> {
            if (values.size() > 1) {
                throw LockstepException.format(
                        ErrorCode.INVALID_REQUEST, "parameter %s is given %d times", name, values.size());
            }
            parameters.put(name, values.getFirst());
        });
        return parameters;
    }

    /** Returns whether the request may be a repeated copy of one that has run. */
    boolean hasUnredeemedTicket() {
        try {
            return !isTicketRedeemed && getParameters().containsKey("ticket");
        } catch (LockstepException _) {
            // No copy of a request with invalid parameters runs.
            return false;
        }
    }

    /** Redeems the request's ticket, if it has one. */
    void redeemTicket(RequestTickets tickets) {
        String ticket = getParameters().get("ticket");
        if (ticket != null) {
            tickets.redeemTicket(ticket).join();
            isTicketRedeemed = true;
        }
    }

    /** Refuses unknown parameters, since ignoring a misspelt cursor or producer would silently change the meaning. */
    void checkParameterNames(Predicate<String> isKnown) {
        getParameters().keySet().stream()
                .filter(name -> !name.equals("access_token") && !isKnown.test(name))
                .findFirst()
                .ifPresent(name -> {
                    throw LockstepException.format(ErrorCode.INVALID_REQUEST, "unknown parameter %s", name);
                });
    }

    static @Nullable Long parseInteger(String name, @Nullable String text) {
        try {
            return text == null ? null : Long.valueOf(text.strip());
        } catch (NumberFormatException cause) {
            throw new LockstepException(
                    ErrorCode.INVALID_PARAMETER_VALUE, "%s=%s is not an integer".formatted(name, text), cause);
        }
    }

    /** Decodes the body, and adds the memory for it and its decoded copies to {@code reservation} as it arrives. */
    <T> T readJson(Class<T> type, QueryMemory.Reservation reservation) throws IOException {
        ByteWriter received = new ByteWriter();
        while (received.getSize() <= MAX_JSON_BODY_BYTES) {
            byte[] block = body.readNBytes(READ_BLOCK_BYTES);
            if (block.length == 0) {
                break;
            }
            reservation.addBytes(COPIES_PER_BODY * block.length);
            received.writeRaw(block);
        }
        byte[] bytes = received.toByteArray();
        if (bytes.length > MAX_JSON_BODY_BYTES) {
            throw LockstepException.format(
                    ErrorCode.LIMIT_EXCEEDED, "the request body exceeds %d bytes", MAX_JSON_BODY_BYTES);
        }
        try {
            return Optional.ofNullable(JsonSupport.MAPPER.readValue(bytes, type))
                    .orElseThrow(() ->
                            new LockstepException(ErrorCode.INVALID_REQUEST, "the request body must be a JSON object"));
        } catch (MismatchedInputException mismatch) {
            throw new LockstepException(ErrorCode.INVALID_REQUEST, describeMismatch(mismatch), mismatch);
        } catch (JsonProcessingException malformed) {
            throw JsonInput.toLockstepException(malformed);
        } catch (CharConversionException malformed) {
            throw new LockstepException(ErrorCode.INVALID_REQUEST, "the request body is not UTF-8", malformed);
        }
    }

    /** Names the field, where Jackson's message names Java classes. */
    private static String describeMismatch(MismatchedInputException mismatch) {
        if (mismatch instanceof UnrecognizedPropertyException unknown) {
            return "unknown field \"%s\", expected one of %s"
                    .formatted(unknown.getPropertyName(), unknown.getKnownPropertyIds());
        }
        return mismatch.getPath().isEmpty()
                ? "the request body must be one JSON object"
                : "field \"%s\" has a value of the wrong type"
                        .formatted(mismatch.getPath().getFirst().getFieldName());
    }

    void setHeader(CharSequence name, Object value) {
        responseHeaders.set(name, value);
    }

    boolean isResponseStarted() {
        return isResponseStarted;
    }

    boolean isKeepAlive() {
        return request.protocolVersion().equals(HttpVersion.HTTP_1_1)
                && HttpUtil.isKeepAlive(request)
                && !responseHeaders.containsValue(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE, true);
    }

    void sendResponse(HttpResponseStatus status, String contentType, byte[] content) {
        FullHttpResponse response =
                new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status, Unpooled.wrappedBuffer(content));
        HttpUtil.setContentLength(response, content.length);
        channel.writeAndFlush(prepareResponse(response, contentType));
    }

    void sendJson(Object value) {
        sendResponse(HttpResponseStatus.OK, JSON_TYPE, JsonSupport.encodeValue(value));
    }

    void sendFailure(LockstepException failure) {
        sendFailure(getStatus(failure.getCode()), failure);
    }

    void sendFailure(HttpResponseStatus status, LockstepException failure) {
        if (failure.getCode() == ErrorCode.AUTHENTICATION_FAILED) {
            setHeader(HttpHeaderNames.WWW_AUTHENTICATE, "Basic realm=\"lockstep\", charset=\"UTF-8\"");
        }
        sendResponse(
                status,
                JSON_TYPE,
                new ByteWriter()
                        .writeRaw(JsonSupport.encodeFailure(failure))
                        .writeByte('\n')
                        .toByteArray());
    }

    /** Starts a response of unknown length, which {@link ByteBuf}s continue and a {@link LastHttpContent} ends. */
    void startStream(String contentType) {
        HttpResponse response = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK);
        HttpUtil.setTransferEncodingChunked(response, request.protocolVersion().equals(HttpVersion.HTTP_1_1));
        channel.write(prepareResponse(response, contentType));
    }

    private HttpResponse prepareResponse(HttpResponse response, String contentType) {
        isResponseStarted = true;
        if ((HttpUtil.is100ContinueExpected(request) && !body.isStarted()) || inbox.hasOverflowed()) {
            setHeader(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
        }
        response.headers().add(responseHeaders).set(HttpHeaderNames.CONTENT_TYPE, contentType);
        HttpUtil.setKeepAlive(response, isKeepAlive());
        return response;
    }

    /**
     * Closes the channel soon after the client has closed the connection. That looks like a client that has only ended its input
     * and awaits the response, until a write fails; so a slow response is preceded by interim ones.
     */
    void detectDisconnect() {
        if (request.protocolVersion().equals(HttpVersion.HTTP_1_1)) {
            inbox.setInputEndListener(() -> scheduleProbe(0));
        }
    }

    private void scheduleProbe(int probeCount) {
        channel.eventLoop()
                .schedule(
                        () -> {
                            if (!isResponseStarted && channel.isActive()) {
                                sendInterimResponse().addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
                                scheduleProbe(probeCount + 1);
                            }
                        },
                        PROBE_INTERVAL_MILLIS * Math.max(1, probeCount * probeCount),
                        TimeUnit.MILLISECONDS);
    }

    private void sendContinue() {
        if (HttpUtil.is100ContinueExpected(request) && !isResponseStarted) {
            sendInterimResponse();
        }
    }

    private ChannelFuture sendInterimResponse() {
        return channel.writeAndFlush(new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
    }

    private static <T> T decodeTarget(Supplier<T> decoder) {
        try {
            return decoder.get();
        } catch (IllegalArgumentException cause) {
            throw new LockstepException(
                    ErrorCode.INVALID_REQUEST, "the URL has an invalid percent escape; write % as %25", cause);
        }
    }

    private static HttpResponseStatus getStatus(ErrorCode code) {
        return switch (code) {
            case AUTHENTICATION_FAILED -> HttpResponseStatus.UNAUTHORIZED;
            case SEQUENCE_GAP, SEQUENCE_CONFLICT, ALREADY_APPLIED, PRODUCER_RETIRED, PRODUCER_FENCED ->
                HttpResponseStatus.CONFLICT;
            case CURSOR_EXPIRED, VIEW_DROPPED, TIMESTAMP_COMPACTED, HISTORY_MISMATCH -> HttpResponseStatus.GONE;
            case LIMIT_EXCEEDED -> HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE;
            default ->
                switch (code.getCategory()) {
                    case INPUT -> HttpResponseStatus.BAD_REQUEST;
                    case ACCESS -> HttpResponseStatus.FORBIDDEN;
                    case RETRYABLE -> HttpResponseStatus.SERVICE_UNAVAILABLE;
                    case INTERNAL -> HttpResponseStatus.INTERNAL_SERVER_ERROR;
                };
        };
    }
}
