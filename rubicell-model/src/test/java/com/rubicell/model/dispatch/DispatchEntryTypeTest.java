package com.rubicell.model.dispatch;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DispatchEntryTypeTest {
  @ParameterizedTest
  @CsvSource({
    "REVOCATION, IDENTITY_REVOCATION",
    "REVOCATION, SIGNING_KEY_RETIREMENT",
    "RULESET, RULESET_WITHDRAWAL",
    "BATTERY_EXCLUSION, EXCLUSION_BY_ID",
    "BATTERY_EXCLUSION, EXCLUSION_EXPIRY",
    "INSTRUCTION, SPAN_INSTRUCTION",
    "INSTRUCTION, CANCELLATION",
    "INSTRUCTION, INSTRUCTION_WITH_TERMS",
    "SPAN_INSTRUCTION, INSTRUCTION_WITH_TERMS",
    "CANCELLATION, CANCELLATION_WITH_SEQUENCE",
    "RESPLIT, RESPLIT_WITH_TERMS",
    "RESPLIT, TRIMMED_RESPLIT",
    "DELIVERY, SPARSE_DELIVERY",
    "SYSTEM_PRICE, SYSTEM_PRICE_VERSION",
    "BID_OFFER_PRICES, CARRIED_PRICES",
    "FLEET_IMPORT_PART, FLEET_IMPORT_PART_WITH_RESERVES"
  })
  void searchSelectsTheVariantsOfAType(DispatchEntryType type, DispatchEntryType variant) {
    assertTrue(type.matchesHeaderType(type.getNumber()));
    assertTrue(type.matchesHeaderType(variant.getNumber()));
    assertTrue(variant.matchesHeaderType(variant.getNumber()));
    assertFalse(variant.matchesHeaderType(type.getNumber()));
    assertFalse(type.matchesHeaderType(DispatchEntryType.SEAL.getNumber()));
  }
}
