package com.rubicell.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.rubicell.loadtest.field.BatteryModel;
import com.rubicell.loadtest.field.FieldConditions;
import com.rubicell.loadtest.field.Firmware;
import com.rubicell.loadtest.field.LinkModel;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

final class FieldOptionsTest {
  @Test
  void passesEveryOptionToAChildProcess() {
    FieldOptions options =
        CommandLine.populateCommand(
            new FieldOptions(),
            "--no-link-delay",
            "--link-model=CONSTANT",
            "--link-parameters=loss_percent=2",
            "--battery-model=FIELD",
            "--battery-parameters=dead_time_s=10..18; output_percent=60",
            "--household-model=FIELD",
            "--firmware=RELEASED");

    FieldOptions childOptions =
        CommandLine.populateCommand(
            new FieldOptions(), options.formatArguments().toArray(String[]::new));

    assertEquals(
        new FieldConditions(
            false,
            LinkModel.CONSTANT.withParameters("loss_percent=2"),
            BatteryModel.FIELD.withParameters("dead_time_s=10..18;output_percent=60"),
            true,
            Firmware.RELEASED),
        childOptions.createConditions());
  }
}
