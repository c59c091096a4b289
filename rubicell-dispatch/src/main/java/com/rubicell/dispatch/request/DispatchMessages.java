package com.rubicell.dispatch.request;

import com.rubicell.consensus.Admission;
import com.rubicell.protocol.Message;
import com.rubicell.protocol.MessageId;
import com.rubicell.protocol.Since;
import java.util.Optional;

/** The messages between {@link DispatchClient} and the dispatch leader. */
public final class DispatchMessages {
  private DispatchMessages() {}

  /**
   * A request. {@code requestId} is the same in each retransmission. {@code term} is that of the
   * leader or candidate that it is sent to; a leader of another term drops a command.
   *
   * @param queryCaller the identity for which a query is sent, or "" for the sending node
   * @param certificate the caller's, unless the node sends the request for itself
   * @param ticket present in a caller's command
   */
  @MessageId(200)
  public record DispatchCall(
      long requestId,
      long term,
      String queryCaller,
      DispatchRequest request,
      @Since(3) Optional<CallerCertificate> certificate,
      @Since(3) Optional<DispatchReply.Ticket> ticket)
      implements Message {
    public DispatchCall(long requestId, long term, String queryCaller, DispatchRequest request) {
      this(requestId, term, queryCaller, request, Optional.empty(), Optional.empty());
    }
  }

  /** The answer to the call with {@code requestId}. */
  @MessageId(201)
  public record DispatchAnswer(long requestId, DispatchReply reply) implements Message {}

  /** Asks the leader whether it takes requests. */
  @MessageId(202)
  public record AdmissionProbe() implements Message {}

  /** Answers a probe. */
  @MessageId(203)
  public record AdmissionReport(long term, Admission admission) implements Message {}
}
