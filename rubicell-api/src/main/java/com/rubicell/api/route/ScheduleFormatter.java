package com.rubicell.api.route;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.rubicell.dispatch.request.DispatchEvent;
import com.rubicell.dispatch.request.DispatchReply;
import com.rubicell.dispatch.request.IdTable;
import com.rubicell.dispatch.request.InstructionState;
import com.rubicell.dispatch.request.ScheduleChange;
import com.rubicell.dispatch.request.SpanInForce;
import com.rubicell.model.dispatch.EnergyDeficit;
import com.rubicell.model.dispatch.ProfilePoints;
import com.rubicell.model.dispatch.Span;
import java.util.ArrayList;
import java.util.List;

/** Writes spans, and what an entry did to them, as JSON. */
public final class ScheduleFormatter {
  private ScheduleFormatter() {}

  /** Returns the members that an acknowledgement and its event share. */
  static ObjectNode formatChange(ScheduleChange change, IdTable ids) {
    ObjectNode json = JsonNodeFactory.instance.objectNode();
    ArrayNode displaced = json.putArray("displaced");
    change
        .displaced()
        .forEach(displacement -> displaced.add(formatDisplacement(displacement, ids)));
    ArrayNode atRisk = json.putArray("at_risk");
    change.atRisk().forEach(deficit -> atRisk.add(formatDeficit(deficit, ids)));
    if (change.isRiskDeferred()) {
      json.put("at_risk_deferred", true);
    }
    if (change.skippedRegionIndexes().length > 0) {
      json.set("skipped_regions", formatRegions(change.skippedRegionIndexes(), ids));
    }
    return json;
  }

  /**
   * Returns the members that say what became of an instruction whose own end is {@code endMillis}.
   */
  static ObjectNode formatState(
      List<SpanInForce> spans, long endMillis, DispatchReply.Events reply) {
    InstructionState state = InstructionState.computeState(spans, endMillis, reply.timeMillis());
    ObjectNode json = JsonNodeFactory.instance.objectNode().put("state", state.getLabel());
    ArrayNode inForce = json.putArray("spans");
    long lastCutIndex = 0;
    for (SpanInForce remainder : spans) {
      lastCutIndex = Math.max(lastCutIndex, remainder.cutIndex());
      if (!remainder.span().isEmpty()) {
        ObjectNode element = putSpan(inForce.addObject(), remainder.span());
        element.set("regions", formatRegions(remainder.regionIndexes(), reply.ids()));
        if (remainder.cutIndex() > 0) {
          element.set("cut_by", formatReference(remainder.cutIndex(), reply.ids()));
        }
      }
    }
    if (state == InstructionState.SUPERSEDED || state == InstructionState.CANCELLED) {
      json.set("ended_by", formatReference(lastCutIndex, reply.ids()));
    }
    return json;
  }

  /** Returns the feed's events for the bookings that an entry displaced or put at risk. */
  public static List<ObjectNode> formatBookingEvents(
      DispatchReply.EventStatus status, IdTable ids) {
    List<ObjectNode> events = new ArrayList<>();
    for (ScheduleChange.Displacement displacement : status.getChange().displaced()) {
      if (displacement.wasBooking()) {
        events.add(createEvent("displaced", status).setAll(formatDisplacement(displacement, ids)));
      }
    }
    for (EnergyDeficit deficit : status.getChange().atRisk()) {
      events.add(createEvent("at_risk", status).setAll(formatDeficit(deficit, ids)));
    }
    return events;
  }

  static ObjectNode formatSchedule(String regionId, DispatchReply.RegionSchedule schedule) {
    ObjectNode json =
        JsonNodeFactory.instance
            .objectNode()
            .put("region_id", regionId)
            .put("index", schedule.index())
            .put("time", OutcomeFormatter.formatTime(schedule.timeMillis()));
    ArrayNode spans = json.putArray("spans");
    for (DispatchReply.ScheduledSpan scheduled : schedule.spans()) {
      InstructionState state =
          scheduled.span().contains(schedule.timeMillis())
              ? InstructionState.ACTIVE
              : InstructionState.SCHEDULED;
      ObjectNode element =
          putSpan(formatReference(scheduled.instructionIndex(), schedule.ids()), scheduled.span())
              .put("state", state.getLabel())
              .put("missing_wh", scheduled.missingWattHours());
      ArrayNode points = element.putArray("profile");
      ProfilePoints level = scheduled.level();
      for (int point = 0; point < level.watts().length; point++) {
        points
            .addObject()
            .put("offset_ms", level.offsetsMillis()[point])
            .put("power_w", level.watts()[point]);
      }
      spans.add(element);
    }
    return json;
  }

  static ArrayNode formatRegions(int[] regionIndexes, IdTable ids) {
    ArrayNode regions = JsonNodeFactory.instance.arrayNode(regionIndexes.length);
    for (int regionIndex : regionIndexes) {
      regions.add(ids.getRegionId(regionIndex));
    }
    return regions;
  }

  private static ObjectNode createEvent(String type, DispatchReply.EventStatus status) {
    String causeId =
        switch (status.event()) {
          case DispatchEvent.RestrictionsChanged change ->
              change.restrictions().getFirst().restriction().restrictionId();
          case DispatchEvent.BookingsAtRisk risks -> risks.causeId();
          default -> ((DispatchEvent.Decision) status.event()).instructionId();
        };
    ObjectNode json =
        JsonNodeFactory.instance
            .objectNode()
            .put("index", status.index())
            .put("time", OutcomeFormatter.formatTime(status.timeMillis()))
            .put("event", type);
    return causeId.isEmpty() ? json : json.put("caused_by", causeId);
  }

  private static ObjectNode formatDisplacement(
      ScheduleChange.Displacement displacement, IdTable ids) {
    return putSpan(formatReference(displacement.instructionIndex(), ids), displacement.span())
        .set("regions", formatRegions(displacement.regionIndexes(), ids));
  }

  static ObjectNode formatDeficit(EnergyDeficit deficit, IdTable ids) {
    return formatReference(deficit.instructionIndex(), ids)
        .put("region_id", ids.getRegionId(deficit.regionIndex()))
        .put("missing_wh", deficit.missingWattHours());
  }

  public static ObjectNode formatReference(long instructionIndex, IdTable ids) {
    ObjectNode json = JsonNodeFactory.instance.objectNode();
    ids.findInstructionId(instructionIndex).ifPresent(id -> json.put("instruction_id", id));
    return json.put("instruction_index", instructionIndex);
  }

  public static ObjectNode putSpan(ObjectNode json, Span span) {
    return json.put("start_at", OutcomeFormatter.formatTime(span.startMillis()))
        .put("end_at", OutcomeFormatter.formatTime(span.endMillis()));
  }
}
