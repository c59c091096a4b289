package com.rubicell.dispatch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.dispatch.request.DispatchRequest.ListRestrictions;
import com.rubicell.dispatch.request.DispatchRequest.ListRestrictions.Filter;
import com.rubicell.dispatch.request.RestrictionPage;
import com.rubicell.model.dispatch.FleetImportPart;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A mistyped id in a listing's filter must not look like an id without restrictions. */
class RestrictionFilterTest {
  private final DispatchFixture fixture = DispatchFixture.createWithFleet(1);

  @ParameterizedTest
  @CsvSource({"ZONE_ID, elm", "BATTERY_ID, north-0", "REGION_ID, north"})
  void rejectsAnUnknownId(Filter filter, String knownId) {
    var zoneRow =
        new FleetImportPart.Row(
            "north-10",
            "north",
            DispatchFixture.RATING,
            Optional.empty(),
            Optional.of("elm"),
            Optional.empty());
    assertInstanceOf(DispatchReply.Imported.class, fixture.importRows(List.of(zoneRow), false));
    assertEquals(
        List.of(),
        assertInstanceOf(RestrictionPage.class, listRestrictions(filter, knownId)).restrictions());

    DispatchReply reply = listRestrictions(filter, "unknown");

    assertEquals(
        "the fleet has no " + filter.name().toLowerCase(Locale.ROOT) + " 'unknown'",
        assertInstanceOf(DispatchReply.Rejected.class, reply).detail());
  }

  private DispatchReply listRestrictions(Filter filter, String id) {
    return fixture.runQuery(
        new ListRestrictions(filter, id, /* includesEnded= */ false, "", 10), DispatchReply.class);
  }
}
