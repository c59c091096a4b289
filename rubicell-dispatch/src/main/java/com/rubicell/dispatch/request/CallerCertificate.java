package com.rubicell.dispatch.request;

/**
 * The fields by which the leader checks a caller's certificate against the revocations.
 *
 * @param identity {@code role:name}
 * @param serialNumber in hexadecimal
 */
public record CallerCertificate(String identity, String serialNumber, long issueSecond) {}
