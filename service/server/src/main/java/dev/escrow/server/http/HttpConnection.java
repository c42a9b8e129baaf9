package dev.escrow.server.http;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.escrow.api.Call;
import dev.escrow.api.CallBatches;
import dev.escrow.api.Code;
import dev.escrow.api.FeedReply;
import dev.escrow.api.Reply;
import dev.escrow.server.ingress.BufferAge;
import dev.escrow.server.ingress.FeedReads;
import dev.escrow.server.ingress.Ingress;
import dev.escrow.server.ingress.LookupHorizon;
import dev.escrow.server.machine.Arrivals;
import dev.escrow.server.machine.ConnectionLimit;
import dev.escrow.server.security.Access;
import dev.escrow.server.security.Guard;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundInvoker;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslCloseCompletionEvent;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.AsciiString;
import java.io.ByteArrayOutputStream;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One HTTP/1.1 connection. Pipelined calls run at once and are answered in order.
 *
 * <p>A caller can make it hold only so much: it stops decoding while {@link #MAX_PIPELINED}
 * requests or a whole batch's worth of calls are unanswered, stops answering while the caller does
 * not read, and closes once a whole {@link #PATIENCE_SECONDS} has passed with no answer, be the
 * caller idle, slow to send or deaf.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the connection.
final class HttpConnection extends SimpleChannelInboundHandler<HttpObject>
    implements Ingress.Listener {
  private static final int MAX_PIPELINED = 256;
  static final int SOCKET_BYTES = 128 << 10;

  /** A paused connection reads on for so long, in order to see its caller hang up. */
  private static final int READ_AHEAD_BYTES = 64 << 10;

  /** More than can wait undecoded: the socket's, which Linux doubles, those, a read and TLS's. */
  private static final int MOST_WAITING_BYTES = 512 << 10;

  static final int PATIENCE_SECONDS = 60;
  private static final int LINGER_SECONDS = 2;
  private static final int MAX_BODY_BYTES = 4 << 10;
  private static final int TURN_BYTES = 256;

  /** What a call of a batch takes here until the batch is answered. */
  private static final int BATCHED_CALL_BYTES = 160;

  /** A header of four bytes takes over a hundred on the heap. */
  private static final int HEAP_BYTES_PER_BYTE = 32;

  private static final AsciiString PREFER = AsciiString.cached("prefer");

  /** A request's place in the line of responses. */
  private static final class Turn {
    HttpVersion version = HttpVersion.HTTP_1_1;
    boolean keepAlive;
    boolean headOnly;
    boolean wantsStamp;
    Call.Kind kind = Call.Kind.REDEEM;
    int answerBytes;
    @Nullable BatchResults results;
    @Nullable String reader;
    @Nullable Supplier<FullHttpResponse> response;
  }

  private final Channel socket;
  private final Ingress ingress;
  private final Router router;
  private final ConnectionLimit.@Nullable Place place;
  private final Ingress.Session session;
  private final Guard.Checker checker;
  private final ArrayDeque<Turn> line = new ArrayDeque<>();
  private final Turn[] turnByTag = new Turn[MAX_PIPELINED];
  private final BufferAge age = new BufferAge(MOST_WAITING_BYTES);

  /** The request that is being decoded reached this machine no sooner. */
  private long earliestNanos;

  /**
   * How long the TLS handshake took, until the first request is taken. That request is dated so
   * much earlier, because a proxy holds it meanwhile and may send it after its caller has given up.
   */
  private long handshakeNanos;

  private long openedNanos;
  private @Nullable HttpRequest request;
  private ByteArrayOutputStream body = new ByteArrayOutputStream();

  /** What the token comes to, if the request that is being decoded is a batch. */
  private @Nullable Access batchAccess;

  /** That request's head reached this machine no sooner. */
  private long headNanos;

  private int batchedCalls;
  private int nextTag;
  private long unfinishedBytes;
  private long answerBytes;
  private boolean paused;
  private boolean ending;
  private volatile boolean inputEnded;
  private boolean lingering;
  private boolean flushing;
  private boolean answeredLately;

  private HttpConnection(Channel socket, Ingress ingress, ConnectionLimit limit) {
    this.socket = socket;
    this.ingress = ingress;
    this.router = new Router(ingress);
    this.place = limit.placeOf(socket.remoteAddress());
    this.session = ingress.open(socket, this);
    this.checker = ingress.guard().newChecker();
    earliestNanos = ingress.nanos() - CallBatches.MAX_TIMEOUT_NANOS;
  }

  static void serve(Channel socket, Ingress ingress, ConnectionLimit limit) {
    var connection = new HttpConnection(socket, ingress, limit);
    socket.pipeline().addLast(connection.new Decoder(), new HttpResponseEncoder(), connection);
    var check =
        socket
            .eventLoop()
            .scheduleWithFixedDelay(
                connection::closeIfStalled, PATIENCE_SECONDS, PATIENCE_SECONDS, SECONDS);
    socket.closeFuture().addListener(closed -> check.cancel(false));
    socket.closeFuture().addListener(closed -> connection.session.hangUp());
  }

  /** About what the socket's requests take on the heap, from their first byte to their answers. */
  static long objectBytes(Channel socket) {
    HttpConnection connection = socket.pipeline().get(HttpConnection.class);
    return connection == null
        ? 0
        : connection.unfinishedBytes * HEAP_BYTES_PER_BYTE
            + 2L * connection.body.size()
            + (long) connection.line.size() * TURN_BYTES
            + connection.answerBytes;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject part) {
    if (ending) {
      return;
    }
    if (part.decoderResult().cause() instanceof TooLongFrameException) {
      abandon(Code.TOO_LARGE, "the request line may be 4 KiB, and the headers 8 KiB");
    } else if (part.decoderResult().isFailure()) {
      abandon(Code.INVALID, "this is not HTTP/1.1");
    } else if (part instanceof HttpRequest head) {
      begin(head);
    } else if (part instanceof HttpContent content) {
      if (fits((long) body.size() + content.content().readableBytes())) {
        body.writeBytes(ByteBufUtil.getBytes(content.content()));
        if (body.size() > MAX_BODY_BYTES) {
          unfinishedBytes -= content.content().readableBytes();
        }
        if (content instanceof LastHttpContent) {
          take(requireNonNull(request));
        }
      }
    }
  }

  private void begin(HttpRequest head) {
    request = head;
    batchAccess = Router.isBatch(head) ? accessOf(head) : null;
    if (batchAccess != null) {
      // The rest of a large body may wait at its caller, and still come after that has given up.
      headNanos = age.earliestOfTaken(earliestNanos, ingress.nanos());
    }
    List<String> codings = head.headers().getAll(HttpHeaderNames.TRANSFER_ENCODING);
    if (head.protocolVersion().majorVersion() != 1) {
      abandon(Code.INVALID, "this port speaks HTTP/1.1; gRPC has a port of its own");
    } else if (!codings.isEmpty() && !String.join(",", codings).equalsIgnoreCase("chunked")) {
      abandon(Code.INVALID, "the only Transfer-Encoding is chunked");
    } else if (fits(HttpUtil.getContentLength(head, 0L))
        && HttpUtil.is100ContinueExpected(head)
        && line.isEmpty()) {
      socket.write(new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
    }
  }

  private Access accessOf(HttpRequest head) {
    String authorization = head.headers().get(HttpHeaderNames.AUTHORIZATION);
    return place == null ? checker.check(authorization) : checker.check(authorization, place);
  }

  /** Only a caller with a token may have the node keep a large body. */
  private boolean fits(long bodyBytes) {
    int mostBytes = batchAccess instanceof Access.Granted ? BatchBodies.MAX_BYTES : MAX_BODY_BYTES;
    if (bodyBytes > mostBytes && batchAccess instanceof Access.Denied(Reply.Problem problem)) {
      abandon(problem.code(), problem.detail());
    } else if (bodyBytes > mostBytes) {
      abandon(Code.TOO_LARGE, "a body may be " + mostBytes + " bytes");
    }
    return !ending;
  }

  /** An idle connection keeps no large array. */
  private byte[] takeBody() {
    byte[] bytes = body.toByteArray();
    if (bytes.length > MAX_BODY_BYTES) {
      body = new ByteArrayOutputStream();
    }
    body.reset();
    return bytes;
  }

  private void take(HttpRequest head) {
    request = null;
    unfinishedBytes = 0;
    long heldNanos = handshakeNanos;
    handshakeNanos = 0;
    var turn = new Turn();
    turn.version = head.protocolVersion();
    turn.keepAlive = HttpUtil.isKeepAlive(head);
    turn.headOnly = head.method().equals(HttpMethod.HEAD);
    turn.wantsStamp = head.headers().contains(RequestHeaders.STAMP);
    turn.reader = Console.reader(head, ingress);
    enqueue(turn);
    String authorization = head.headers().get(HttpHeaderNames.AUTHORIZATION);
    Access access = batchAccess instanceof Access.Denied ? batchAccess : accessOf(head);
    int tag = nextTag;
    nextTag = (nextTag + 1) % MAX_PIPELINED;
    switch (router.route(head, takeBody(), access)) {
      case Router.Page page -> turn.response = page.response();
      case Router.Errand errand -> {
        turn.answerBytes = errand.answerBytes();
        answerBytes += turn.answerBytes;
        ingress.order(
            orders -> {
              // Answers must not pile up for a connection that was closed for holding too much.
              if (errand.answerBytes() == 0 || socket.isActive()) {
                errand.run(orders, response -> respondLater(turn, response));
              }
            });
      }
      case Router.FeedRead(FeedReads.Read read, int bytes) -> {
        turn.answerBytes = bytes;
        answerBytes += bytes;
        readFeed(turn, authorization, read);
      }
      case Router.ToNode(Call call) -> {
        turn.kind = call.kind();
        turnByTag[tag] = turn;
        earliestNanos = age.earliestOfTaken(earliestNanos, ingress.nanos());
        boolean isRetry = head.headers().contains(RequestHeaders.RETRY, "true", true);
        offer(
            tag,
            isRetry ? call.asRetry() : call,
            noteTerms(head, access, earliestNanos, heldNanos));
      }
      case Router.Batch(List<BatchBodies.Item> items) -> {
        turnByTag[tag] = turn;
        long sinceNanos = batchAccess == null ? earliestNanos : headNanos;
        offerAll(tag, items, noteTerms(head, access, sinceNanos, heldNanos));
      }
    }
  }

  /**
   * What a request's head says of all of its calls.
   *
   * @param review checks the token again, if they are to wait for a decision
   */
  private record Terms(
      Access access, @Nullable Supplier<Access> review, long nowNanos, long deadlineNanos) {}

  /** Also dates the calls that are offered next. */
  private Terms noteTerms(HttpRequest head, Access access, long sinceNanos, long heldNanos) {
    long now = ingress.nanos();
    session.noteArrival(sinceNanos - Math.clamp(sinceNanos - openedNanos, 0, heldNanos));
    long waitNanos = RequestHeaders.waitNanos(head.headers().getAll(PREFER));
    long deadlineNanos = now + (waitNanos > 0 ? waitNanos : CallBatches.DEFAULT_TIMEOUT_NANOS);
    RequestHeaders.Dated dated = RequestHeaders.dated(head.headers().get(RequestHeaders.STAMP));
    if (dated != null) {
      deadlineNanos = session.noteStamp(dated.stamp(), dated.withinNanos(), deadlineNanos);
    }
    if (waitNanos == 0) {
      return new Terms(access, null, now, deadlineNanos);
    }
    if (place != null && access instanceof Access.Granted) {
      place.owesReplyWithin(waitNanos);
    }
    String authorization = head.headers().get(HttpHeaderNames.AUTHORIZATION);
    return new Terms(access, () -> checker.check(authorization), now, deadlineNanos);
  }

  private void offer(long tag, Call call, Terms terms) {
    if (terms.review == null) {
      session.offer(tag, call, terms.access, terms.nowNanos, terms.deadlineNanos);
    } else {
      session.offerAwaiting(tag, call, terms.review, terms.nowNanos, terms.deadlineNanos);
    }
  }

  /** A call's tag is made of its request's and its position. */
  private void offerAll(int tag, List<BatchBodies.Item> items, Terms terms) {
    Turn turn = turnByTag[tag];
    var results = new BatchResults(items.size());
    turn.results = results;
    turn.answerBytes = items.size() * BATCHED_CALL_BYTES;
    answerBytes += turn.answerBytes;
    batchedCalls += items.size();
    paused |= isFull();
    session.expect(items.size());
    for (int i = 0; i < items.size(); i++) {
      switch (items.get(i)) {
        case BatchBodies.Asked(Call call) -> {
          results.expect(i, call.kind());
          offer(tag + (long) i * MAX_PIPELINED, call, terms);
        }
        case BatchBodies.Mistaken(Reply.Problem problem) -> {
          ingress.metrics().countUnread(problem.code());
          results.put(i, problem);
        }
      }
    }
    respondIfComplete(turn, results);
  }

  private void respondIfComplete(Turn turn, BatchResults results) {
    if (results.isComplete()) {
      turn.response = () -> results.response(ingress.view().lookupHorizonSeconds());
    }
  }

  /** A page is encoded on the thread that read it, and not on one that carries redemptions. */
  private void readFeed(Turn turn, @Nullable String authorization, FeedReads.Read read) {
    ingress
        .feedReads()
        .read(
            authorization,
            (node, isAwaited, done) -> {
              if (socket.isActive()) {
                read.begin(node, isAwaited, done);
              } else {
                done.accept(new FeedReply.Failure(Code.UNAVAILABLE, "the connection is closed"));
              }
            },
            () -> socket.isActive() && !inputEnded,
            reply -> {
              FullHttpResponse response = FeedRoutes.responseTo(reply, ingress.parts());
              respondLater(turn, () -> response);
            });
  }

  private void respondLater(Turn turn, Supplier<FullHttpResponse> response) {
    socket
        .eventLoop()
        .execute(
            () -> {
              turn.response = response;
              flush();
            });
  }

  /** There is no telling where the next request starts, so this answer is the last. */
  private void abandon(Code code, String detail) {
    var turn = new Turn();
    turn.headOnly = request != null && request.method().equals(HttpMethod.HEAD);
    turn.response = Router.problem(new Reply.Problem(code, detail)).response();
    enqueue(turn);
  }

  private void enqueue(Turn turn) {
    line.add(turn);
    ending = !turn.keepAlive;
    paused |= isFull();
  }

  private boolean isFull() {
    return line.size() >= MAX_PIPELINED || batchedCalls >= BatchBodies.MAX_CALLS;
  }

  @Override
  public void reply(long tag, Reply reply) {
    Turn turn = turnByTag[(int) (tag % MAX_PIPELINED)];
    if (turn.results != null) {
      turn.results.put((int) (tag / MAX_PIPELINED), reply);
      respondIfComplete(turn, turn.results);
    } else if (LookupHorizon.appliesTo(reply)) {
      turn.response = () -> Problems.notCharged(ingress.view().lookupHorizonSeconds());
    } else {
      turn.response = () -> Responses.of(reply, turn.kind);
    }
  }

  @Override
  public void flush() {
    if (flushing) {
      return; // Writing changes writability, which comes back here.
    }
    flushing = true;
    do {
      while (isAnswerDue()) {
        write(line.remove());
      }
      socket.flush();
    } while (isAnswerDue());
    flushing = false;
    if (lingering) {
      closeInStages();
    } else if (line.isEmpty() && (ending || (inputEnded && !paused))) {
      socket.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(_ -> closeInStages());
    } else if (paused && line.size() <= MAX_PIPELINED / 2 && !isFull()) {
      socket.eventLoop().execute(this::resume);
    }
  }

  /**
   * Closes the sending side first, and drops what still arrives. Closing a socket with unread bytes
   * resets it, which can destroy the last answer on its way: RFC 9112, section 9.6.
   */
  private void closeInStages() {
    if (inputEnded || !(socket instanceof DuplexChannel duplex)) {
      socket.close();
    } else if (!lingering) {
      lingering = true;
      SslHandler tls = socket.pipeline().get(SslHandler.class);
      if (tls == null) {
        duplex.shutdownOutput();
      } else {
        // Once TLS has been closed, it takes any further record for the end of the input.
        socket.pipeline().addBefore(socket.pipeline().context(tls).name(), null, new Drain());
        socket.config().setAutoRead(true);
        tls.closeOutbound().addListener(_ -> duplex.shutdownOutput());
      }
      var limit = socket.eventLoop().schedule(() -> socket.close(), LINGER_SECONDS, SECONDS);
      socket.closeFuture().addListener(_ -> limit.cancel(false));
    }
  }

  private boolean isAnswerDue() {
    return !line.isEmpty() && line.element().response != null && socket.isWritable();
  }

  private void write(Turn turn) {
    FullHttpResponse response = requireNonNull(turn.response).get();
    if (line.isEmpty() && ingress.isDraining()) {
      // The caller then takes its next request elsewhere, and none is in flight when this node
      // ends.
      turn.keepAlive = false;
      ending = true;
    }
    HttpUtil.setKeepAlive(response.headers(), turn.version, turn.keepAlive);
    if (turn.reader != null) {
      response.headers().set(HttpHeaderNames.ACCESS_CONTROL_ALLOW_ORIGIN, turn.reader);
    }
    if (turn.wantsStamp) {
      response.headers().set(RequestHeaders.STAMP, ingress.stamp().text());
    }
    if (turn.headOnly) {
      response.content().clear();
    }
    socket.write(response, socket.voidPromise());
    answerBytes -= turn.answerBytes;
    if (turn.results != null) {
      batchedCalls -= turn.results.size();
      turn.results = null;
      turn.response = null;
    }
    answeredLately = true;
  }

  private void resume() {
    if (paused && !isFull() && socket.isActive()) {
      paused = false;
      // The decoder is woken from behind TLS, which would swallow an empty buffer.
      ChannelHandlerContext tls = socket.pipeline().context(SslHandler.class);
      ChannelInboundInvoker source = tls == null ? socket.pipeline() : tls;
      source.fireChannelRead(Unpooled.EMPTY_BUFFER).fireChannelReadComplete();
    }
  }

  private void closeIfStalled() {
    boolean awaitsNode =
        session.openCalls() > 0 || (!line.isEmpty() && line.element().response == null);
    if (!answeredLately && !awaitsNode) {
      socket.close();
    }
    answeredLately = false;
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    // After the other connections that are ready, so that their calls wake the loop only once.
    socket.eventLoop().execute(session::submit);
    flush();
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (socket.isWritable()) {
      flush();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    HttpListener.report(cause);
    socket.close();
  }

  /** Drops what it reads. */
  private static final class Drain extends SimpleChannelInboundHandler<ByteBuf> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {}
  }

  /**
   * Leaves what it has read undecoded while the connection is paused, and soon asks for no more.
   */
  private final class Decoder extends HttpRequestDecoder {
    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) throws Exception {
      // What was left undecoded keeps its date, which later reads say nothing about.
      if (!paused && ((ByteBuf) bytes).isReadable()) {
        long sinceNanos = Arrivals.earliestNanos().orElse(earliestNanos);
        earliestNanos = sinceNanos - earliestNanos > 0 ? sinceNanos : earliestNanos;
      }
      super.channelRead(context, bytes);
      socket.config().setAutoRead(!paused || actualReadableBytes() < READ_AHEAD_BYTES);
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out)
        throws Exception {
      if (ending) {
        in.skipBytes(in.readableBytes());
      } else if (!paused) {
        int before = in.readableBytes();
        super.decode(context, in, out);
        unfinishedBytes += before - in.readableBytes();
        age.take(before - in.readableBytes());
      }
    }

    /** Netty's decoder drops what it holds at the end of the input, so a paused one is not told. */
    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) throws Exception {
      if (event instanceof SslHandshakeCompletionEvent handshake && handshake.isSuccess()) {
        openedNanos = Arrivals.openedNanos(socket);
        handshakeNanos = ingress.nanos() - openedNanos;
      } else if (event instanceof ChannelInputShutdownEvent
          || event instanceof SslCloseCompletionEvent) {
        session.hangUp(); // A caller that has closed its socket looks the same.
        if (!paused) {
          super.userEventTriggered(context, event);
        }
        inputEnded = true;
        ending |= event instanceof SslCloseCompletionEvent; // Our TLS then sends no more either.
        context.fireChannelReadComplete();
      }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) throws Exception {
      if (paused) {
        discardSomeReadBytes();
        context.fireChannelReadComplete();
      } else {
        super.channelReadComplete(context);
      }
    }
  }
}
