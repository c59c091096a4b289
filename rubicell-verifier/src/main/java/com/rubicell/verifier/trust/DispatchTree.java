package com.rubicell.verifier.trust;

import com.rubicell.attestation.MerkleFrontier;
import com.rubicell.journal.EntryHeader;
import com.rubicell.protocol.Digest;
import java.util.ArrayList;
import java.util.List;

/** The dispatch journal's Merkle tree before and after one range, and the range's entry hashes. */
public record DispatchTree(MerkleFrontier start, List<Digest> entryHashes, MerkleFrontier end) {
  /** Extends {@code start} by {@code headers}, which are chain-checked and not empty. */
  public static DispatchTree extend(MerkleFrontier start, List<EntryHeader> headers) {
    var entryHashes = new ArrayList<Digest>(headers.size());
    headers.subList(1, headers.size()).forEach(next -> entryHashes.add(next.previousHash()));
    entryHashes.add(headers.getLast().computeHash());
    return new DispatchTree(start, entryHashes, start.appendLeaves(entryHashes));
  }
}
