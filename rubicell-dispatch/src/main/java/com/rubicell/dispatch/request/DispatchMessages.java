package com.rubicell.dispatch.request;

import com.rubicell.consensus.Admission;
import com.rubicell.protocol.Message;
import com.rubicell.protocol.MessageId;

/** The messages between {@link DispatchClient} and the dispatch leader. */
public final class DispatchMessages {
  private DispatchMessages() {}

  /**
   * A request. {@code requestId} is the same in each retransmission. {@code term} is that of the
   * leader or candidate that it is sent to; a leader of another term drops a command.
   *
   * @param queryCaller the identity for which a query is sent, or "" for the sending node
   */
  @MessageId(200)
  public record DispatchCall(long requestId, long term, String queryCaller, DispatchRequest request)
      implements Message {}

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
