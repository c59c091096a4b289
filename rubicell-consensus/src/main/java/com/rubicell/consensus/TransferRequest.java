package com.rubicell.consensus;

import com.rubicell.consensus.ReplicaMessage.TransferProbe;

/**
 * Tells a lost request for entries or snapshot bytes from one whose response is slow.
 *
 * <p>No timeout suits every bandwidth, and a request that is repeated too early multiplies the load
 * on the link. So an overdue request is followed by probes, which the source answers with a few
 * bytes behind the response. Only an answer that arrives without the response shows a loss.
 */
final class TransferRequest {
  private final ReplicaState state;
  private final RoundTripMeter peerLinks;
  private int source;

  /** The nonce of the outstanding request, or 0. */
  private long nonce;

  private long startNanos;
  private long sendNanos;

  TransferRequest(ReplicaState state, RoundTripMeter peerLinks) {
    this.state = state;
    this.peerLinks = peerLinks;
  }

  /** Replaces the outstanding request with one to {@code peer}, and returns its nonce. */
  long start(int peer) {
    source = peer;
    nonce = state.createNonce();
    startNanos = state.getRunningNanos();
    sendNanos = startNanos;
    return nonce;
  }

  void finish() {
    nonce = 0;
  }

  /** Returns the peer of the latest request. */
  int getSource() {
    return source;
  }

  boolean isOutstanding() {
    return nonce != 0;
  }

  boolean hasNonce(long responseNonce) {
    return nonce != 0 && nonce == responseNonce;
  }

  /** Returns whether the latest request, outstanding or not, is older than the request timeout. */
  boolean isOverdue() {
    return state.getRunningNanos() - startNanos > state.options.getRequestTimeoutNanos();
  }

  /** Returns whether the response may still be on its way. */
  boolean isInProgress() {
    return isOutstanding() && peerLinks.isReachable(source);
  }

  void probeIfOverdue() {
    long nowNanos = state.getRunningNanos();
    if (nowNanos - sendNanos > state.options.getRequestTimeoutNanos()) {
      sendNanos = nowNanos;
      state.sendMessage(source, new TransferProbe(state.createSenderState(), nonce));
    }
  }

  /** Ends the request if the answer to its probe has arrived without a usable response. */
  void handleProbeAnswer(long probeNonce) {
    if (hasNonce(probeNonce)) {
      finish();
    }
  }
}
