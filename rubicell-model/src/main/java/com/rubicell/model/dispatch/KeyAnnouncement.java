package com.rubicell.model.dispatch;

/** Announces a signer's Ed25519 key. It confers no trust: only the auditor's trust file does. */
public record KeyAnnouncement(String signerName, byte[] publicKey, long firstSeal)
    implements DispatchEntry {}
