package com.rubicell.settlement.statement;

import com.rubicell.settlement.statement.Statement.Correction;
import com.rubicell.settlement.statement.Statement.Energy;
import com.rubicell.settlement.statement.Statement.Region;
import com.rubicell.settlement.statement.Statement.RegionTotals;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * Writes the same bytes as {@link Statement#toCanonicalJson}, with members in ascending order of
 * name. Loading Jackson's data binding would cost a verifier more than writing the whole statement.
 */
public final class StatementWriter {
  private static final int TYPICAL_LINE_BYTES = 170;
  private static final int TYPICAL_FRAME_BYTES = 1024;

  private final AsciiBuffer output;
  private boolean needsComma;

  private StatementWriter(int lineCount) {
    output = new AsciiBuffer(TYPICAL_FRAME_BYTES + lineCount * TYPICAL_LINE_BYTES);
  }

  /** Encodes one element of a statement's regions. */
  public static byte[] encodeRegion(Region region) {
    PayAsInstructedResult result = region.payAsInstructed();
    var writer = new StatementWriter(result == null ? 0 : result.lines().size());
    writer.writeRegion(region);
    return writer.output.toByteArray();
  }

  /** Encodes {@code statement}, given the result of {@link #encodeRegion} for each region. */
  public static byte[] encodeStatement(Statement statement, List<byte[]> encodedRegions) {
    var writer = new StatementWriter(0);
    writer.writeUntilRegions(statement);
    int headLength = writer.output.getLength();
    writer.writeAfterRegions(statement);
    byte[] frame = writer.output.toByteArray();
    int length = frame.length + Math.max(0, encodedRegions.size() - 1);
    for (byte[] region : encodedRegions) {
      length = Math.addExact(length, region.length);
    }
    ByteBuffer json = ByteBuffer.allocate(length).put(frame, 0, headLength);
    for (byte[] region : encodedRegions) {
      if (json.position() > headLength) {
        json.put((byte) ',');
      }
      json.put(region);
    }
    return json.put(frame, headLength, frame.length - headLength).array();
  }

  private void writeUntilRegions(Statement statement) {
    beginElement();
    writeString("batteries_csv_digest", statement.batteriesCsvDigest().toHex());
    writeString("cluster_id", statement.clusterId());
    if (statement.correction() != null) {
      writeCorrection(statement.correction());
    }
    writeEnergy(statement.energy());
    writeString("format", statement.format());
    writeLong("net_pence", statement.netPence());
    writeLong("period", statement.period());
    writeInt("period_seconds", statement.periodSeconds());
    writeString("period_start", statement.periodStart());
    writeString("range_hash", statement.rangeHash().toHex());
    beginArray("ranges");
    for (JournalRange range : statement.ranges()) {
      beginElement();
      writeString("after_hash", range.afterHash().toHex());
      writeLong("after_index", range.afterIndex());
      writeInt("journal", range.journal());
      writeString("last_hash", range.lastHash().toHex());
      writeLong("last_index", range.lastIndex());
      writeLong("seal", range.seal());
      endContainer('}');
    }
    endContainer(']');
    beginObject("readings");
    writeLong("completeness_bp", statement.readings().completenessBp());
    writeLong("counted", statement.readings().counted());
    writeLong("duplicates", statement.readings().duplicates());
    writeLong("expected", statement.readings().expected());
    endContainer('}');
    beginArray("regions");
  }

  private void writeAfterRegions(Statement statement) {
    endContainer(']');
    writeInt("revision", statement.revision());
    beginObject("ruleset");
    writeString("digest", statement.ruleset().digest().toHex());
    writeString("version", statement.ruleset().version());
    endContainer('}');
    beginObject("seal");
    writeString("hash", statement.seal().hash().toHex());
    writeLong("number", statement.seal().number());
    endContainer('}');
    writeString("settlement_date", statement.settlementDate());
    writeInt("settlement_period", statement.settlementPeriod());
    if (statement.systemPrice() != null) {
      beginObject("system_price");
      writeLong("price", statement.systemPrice().price());
      writeName("provisional").appendText(Boolean.toString(statement.systemPrice().provisional()));
      endContainer('}');
    }
    endContainer('}');
  }

  private void writeCorrection(Correction correction) {
    beginObject("correction");
    writeLong("metered_j", correction.meteredJ());
    writeLong("net_pence", correction.netPence());
    writeString("previous_revision_digest", correction.previousRevisionDigest().toHex());
    writeLong("readings_counted", correction.readingsCounted());
    beginArray("regions");
    for (RegionTotals region : correction.regions()) {
      beginElement();
      writeLong("metered_j", region.meteredJ());
      writeLong("net_pence", region.netPence());
      writeLong("readings_counted", region.readingsCounted());
      writeString("region_id", region.regionId());
      endContainer('}');
    }
    endContainer(']');
    endContainer('}');
  }

  private void writeEnergy(Energy energy) {
    beginObject("energy");
    writeLong("attributed_j", energy.attributedJ());
    if (energy.ineligibleJ() != null) {
      writeLong("ineligible_j", energy.ineligibleJ());
    }
    writeLong("invalid_reference_j", energy.invalidReferenceJ());
    writeLong("metered_j", energy.meteredJ());
    writeLong("uninstructed_j", energy.uninstructedJ());
    endContainer('}');
  }

  private void writeRegion(Region region) {
    beginElement();
    if (region.assessment() != null) {
      writeAssessment(region.assessment());
    }
    writeEnergy(region.energy());
    if (region.gbBalancing() != null) {
      writeGbBalancing(region.gbBalancing());
    }
    if (region.meterCorrections() != null) {
      writeMeterCorrections(region.meterCorrections());
    }
    writeLong("net_pence", region.netPence());
    if (region.payAsInstructed() != null) {
      writePayAsInstructed(region.payAsInstructed());
    }
    writeLong("readings_counted", region.readingsCounted());
    writeLong("readings_expected", region.readingsExpected());
    writeString("region_id", region.regionId());
    endContainer('}');
  }

  private void writeMeterCorrections(Statement.CorrectionEffect effect) {
    beginObject("meter_corrections");
    beginArray("corrections");
    for (Statement.CorrectionReference correction : effect.corrections()) {
      beginElement();
      writeString("correction_id", correction.correctionId());
      writeString("sha256", correction.sha256().toHex());
      endContainer('}');
    }
    endContainer(']');
    writeLong("metered_j", effect.meteredJ());
    writeLong("net_pence", effect.netPence());
    endContainer('}');
  }

  private void writeAssessment(Statement.Assessment assessment) {
    beginObject("assessment");
    if (assessment.baselineChanges() != null) {
      beginArray("baseline_changes");
      for (Statement.BaselineChange change : assessment.baselineChanges()) {
        beginElement();
        writeLong("end_s", change.endS());
        writeLong("from_s", change.fromS());
        writeLong("power_w", change.powerW());
        writeLong("start_s", change.startS());
        endContainer('}');
      }
      endContainer(']');
    }
    writeLong("baseline_j", assessment.baselineJ());
    writeLong("capped_j", assessment.cappedJ());
    writeString("delivered_j", assessment.deliveredJ().toString());
    writeString("instructed_j", assessment.instructedJ().toString());
    if (assessment.measuredBaseline() != null) {
      beginObject("measured_baseline");
      writeLong("end_s", assessment.measuredBaseline().endS());
      writeLong("power_w", assessment.measuredBaseline().powerW());
      writeLong("start_s", assessment.measuredBaseline().startS());
      endContainer('}');
    }
    writeInt("offline_batteries", assessment.offlineBatteries());
    if (assessment.priceRestatement() != null) {
      writeString("price_restatement", assessment.priceRestatement().toHex());
    }
    writeLong("readings_missing", assessment.readingsMissing());
    writeInt("seconds_with_imported_baseline", assessment.secondsWithImportedBaseline());
    writeInt("seconds_without_baseline", assessment.secondsWithoutBaseline());
    endContainer('}');
  }

  private void writePair(GbBalancingResult.PairResult pair) {
    beginElement();
    writeLong("band_w", pair.bandW());
    writeString("bid_j", pair.bidJ().toString());
    writeString("bid_pence", pair.bidPence().toString());
    writeLong("bid_price", pair.bidPrice());
    writeLong("non_delivered_j", pair.nonDeliveredJ());
    writeString("offer_j", pair.offerJ().toString());
    writeString("offer_pence", pair.offerPence().toString());
    writeLong("offer_price", pair.offerPrice());
    writeInt("pair_id", pair.pairId());
    endContainer('}');
  }

  private void writeGbBalancing(GbBalancingResult result) {
    beginObject("gb_balancing");
    writeLong("baseline_j", result.baselineJ());
    writeString("bid_j", result.bidJ().toString());
    writeString("bid_pence", result.bidPence().toString());
    writeLong("bid_price", result.bidPrice());
    writeLong("imbalance_j", result.imbalanceJ());
    writeLong("imbalance_pence", result.imbalancePence());
    writeLong("non_delivered_bid_j", result.nonDeliveredBidJ());
    writeLong("non_delivered_offer_j", result.nonDeliveredOfferJ());
    writeLong("non_delivery_pence", result.nonDeliveryPence());
    writeString("offer_j", result.offerJ().toString());
    writeString("offer_pence", result.offerPence().toString());
    writeLong("offer_price", result.offerPrice());
    if (result.pairs() != null) {
      beginArray("pairs");
      result.pairs().forEach(this::writePair);
      endContainer(']');
    }
    endContainer('}');
  }

  private void writePayAsInstructed(PayAsInstructedResult result) {
    beginObject("pay_as_instructed");
    writeLong("amount_pence", result.amountPence());
    beginArray("lines");
    for (PayAsInstructedResult.Line line : result.lines()) {
      writeLine(line);
    }
    endContainer(']');
    writeLong("non_delivery_charge_pence", result.nonDeliveryChargePence());
    writeLong("shortfall_j", result.shortfallJ());
    endContainer('}');
  }

  /** An instruction id is an identifier, and so needs no escapes. */
  private void writeLine(PayAsInstructedResult.Line line) {
    beginElement();
    output.appendText("\"amount_pence\":\"").appendNumber(line.amountPence());
    output.appendText("\",\"delivered_j\":\"").appendNumber(line.deliveredJ());
    output.appendText("\",\"entry_index\":\"").appendNumber(line.entryIndex());
    output.appendText("\",\"instructed_j\":\"").appendNumber(line.instructedJ());
    output.appendText("\",\"instruction_id\":\"").appendText(line.instructionId());
    output.appendText("\",\"price\":\"").appendNumber(line.price()).appendCharacter('"');
    endContainer('}');
  }

  private void writeInt(String name, int value) {
    writeName(name).appendNumber(value);
  }

  private void writeLong(String name, long value) {
    writeName(name).appendCharacter('"').appendNumber(value).appendCharacter('"');
  }

  private void writeString(String name, String value) {
    for (int i = 0; i < value.length(); i++) {
      char character = value.charAt(i);
      if (character < ' ' || character > '~' || character == '"' || character == '\\') {
        writeName(name).appendBytes(CanonicalJson.encodeValue(value));
        return;
      }
    }
    writeName(name).appendCharacter('"').appendText(value).appendCharacter('"');
  }

  private AsciiBuffer writeName(String name) {
    output.appendText(needsComma ? ",\"" : "\"").appendText(name).appendText("\":");
    needsComma = true;
    return output;
  }

  /** Begins an object that has no name. */
  private void beginElement() {
    output.appendText(needsComma ? ",{" : "{");
    needsComma = false;
  }

  private void beginObject(String name) {
    writeName(name).appendCharacter('{');
    needsComma = false;
  }

  private void beginArray(String name) {
    writeName(name).appendCharacter('[');
    needsComma = false;
  }

  private void endContainer(char closingBracket) {
    output.appendCharacter(closingBracket);
    needsComma = true;
  }
}
