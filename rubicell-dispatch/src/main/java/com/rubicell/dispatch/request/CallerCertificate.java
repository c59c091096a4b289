package com.rubicell.dispatch.request;

import com.rubicell.protocol.Since;

/**
 * The fields by which the leader checks a caller's certificate against the revocations.
 *
 * @param identity {@code role:name}
 * @param serialNumber in hexadecimal
 * @param predecessorSuffixes the low 32 bits of its latest predecessors' serial numbers, newest
 *     first
 */
public record CallerCertificate(
    String identity, String serialNumber, long issueSecond, @Since(4) int[] predecessorSuffixes) {}
