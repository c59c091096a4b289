package com.rubicell.client.battery;

import java.net.Inet6Address;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Chooses a client's gateway so that a fleet spreads evenly again after a failure or a change. */
final class GatewaySelector {
  /** A client returns after a random time in this range, so that handshakes do not coincide. */
  private static final int MIN_RETURN_DELAY_SECONDS = 30;

  private static final int MAX_RETURN_DELAY_SECONDS = 150;

  private final RandomGenerator random;
  private List<InetSocketAddress> gateways;
  private List<InetSocketAddress> untriedGateways = List.of();
  private InetSocketAddress preferred;
  private InetSocketAddress current;
  private int returnDelaySeconds;

  /** The host name of the first gateway that failed since the last connection. */
  private @Nullable String lostSite;

  /** The host name that the last failover left, until a connection to it works again. */
  private @Nullable String abandonedSite;

  GatewaySelector(List<InetSocketAddress> gateways, int preferredIndex, RandomGenerator random) {
    this.random = random;
    this.gateways = gateways;
    preferred = gateways.get(preferredIndex);
    current = preferred;
    returnDelaySeconds = drawReturnDelaySeconds();
  }

  InetSocketAddress getCurrent() {
    return current;
  }

  InetSocketAddress getPreferred() {
    return preferred;
  }

  /**
   * Replaces the configured gateways by their addresses. If the preferred one's name has gained
   * addresses, clients spread over those of the first one's IP version.
   */
  void setInitialAddresses(List<InetSocketAddress> addresses) {
    List<InetSocketAddress> candidates = selectPreferredName(addresses);
    if (!candidates.equals(selectPreferredName(gateways)) && !candidates.isEmpty()) {
      boolean isIpv6 = candidates.getFirst().getAddress() instanceof Inet6Address;
      preferred =
          drawAddress(
              candidates.stream()
                  .filter(each -> isIpv6 == (each.getAddress() instanceof Inet6Address))
                  .toList());
    }
    gateways = addresses;
    selectGateway(preferred);
  }

  private List<InetSocketAddress> selectPreferredName(List<InetSocketAddress> addresses) {
    return addresses.stream()
        .filter(each -> each.getHostString().equals(preferred.getHostString()))
        .filter(each -> each.getPort() == preferred.getPort())
        .toList();
  }

  /** Changes the preference of just enough clients to give each added gateway an equal share. */
  void setGateways(List<InetSocketAddress> updated) {
    if (updated.size() == gateways.size() && updated.containsAll(gateways)) {
      return;
    }
    InetSocketAddress drawn = drawAddress(updated);
    if (!gateways.contains(drawn) || !updated.contains(preferred)) {
      preferred = drawn;
    }
    gateways = List.copyOf(updated);
    untriedGateways = List.of();
  }

  /** Call it before the current gateway is replaced. */
  void recordFailover() {
    abandonedSite = current.getHostString();
  }

  void selectGateway(InetSocketAddress address) {
    current = address;
    lostSite = null;
    untriedGateways = List.of();
  }

  /**
   * Selects the preferred gateway or else a random one, among those that have not failed since the
   * last connection. During a rolling restart, only one may have room.
   *
   * @param prefersOtherSite whether to select, if possible, a gateway with a host name that has not
   *     failed
   */
  void selectOther(boolean prefersOtherSite) {
    if (lostSite == null) {
      lostSite = current.getHostString();
    }
    List<InetSocketAddress> others = removeCurrent(untriedGateways);
    untriedGateways = others.isEmpty() ? removeCurrent(gateways) : others;
    current = findCandidate(untriedGateways, prefersOtherSite).orElse(current);
  }

  /** Returns whether the rotation has come back to a site that has failed, of several. */
  boolean isAtLostSite() {
    String site = current.getHostString();
    return (site.equals(lostSite) || site.equals(abandonedSite))
        && gateways.stream().anyMatch(each -> !each.getHostString().equals(site));
  }

  /**
   * Returns gateways that could replace the current one, without selecting any: one of each other
   * site or, if there is no other site, one of the same.
   */
  List<InetSocketAddress> listAlternatives() {
    List<InetSocketAddress> alternatives = new ArrayList<>();
    List<InetSocketAddress> remaining = new ArrayList<>(removeCurrent(gateways));
    while (!remaining.isEmpty()) {
      InetSocketAddress next = findCandidate(remaining, true).orElseThrow();
      alternatives.add(next);
      remaining.removeIf(
          each ->
              each.getHostString().equals(next.getHostString())
                  || each.getHostString().equals(current.getHostString()));
    }
    return alternatives;
  }

  private Optional<InetSocketAddress> findCandidate(
      List<InetSocketAddress> untried, boolean prefersOtherSite) {
    Set<String> failedSites =
        gateways.stream()
            .filter(Predicate.not(Set.copyOf(untried)::contains))
            .map(InetSocketAddress::getHostString)
            .collect(Collectors.toSet());
    List<InetSocketAddress> elsewhere =
        untried.stream().filter(each -> !failedSites.contains(each.getHostString())).toList();
    List<InetSocketAddress> candidates =
        prefersOtherSite && !elsewhere.isEmpty() ? elsewhere : untried;
    return candidates.isEmpty()
        ? Optional.empty()
        : Optional.of(candidates.contains(preferred) ? preferred : drawAddress(candidates));
  }

  private List<InetSocketAddress> removeCurrent(List<InetSocketAddress> addresses) {
    return addresses.stream().filter(each -> !each.equals(current)).toList();
  }

  /** Counts one connected second, and returns whether to try the preferred gateway now. */
  boolean advanceReturnTimer() {
    untriedGateways = List.of();
    lostSite = null;
    if (current.getHostString().equals(abandonedSite)) {
      abandonedSite = null;
    }
    if (current.equals(preferred) || --returnDelaySeconds > 0) {
      return false;
    }
    returnDelaySeconds = drawReturnDelaySeconds();
    return true;
  }

  private InetSocketAddress drawAddress(List<InetSocketAddress> addresses) {
    return addresses.get(random.nextInt(addresses.size()));
  }

  private int drawReturnDelaySeconds() {
    return random.nextInt(MIN_RETURN_DELAY_SECONDS, MAX_RETURN_DELAY_SECONDS);
  }
}
