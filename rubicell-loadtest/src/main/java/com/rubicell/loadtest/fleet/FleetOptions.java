package com.rubicell.loadtest.fleet;

import com.rubicell.loadtest.field.FieldConditions;
import com.rubicell.model.csv.FleetRow;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * The part of a fleet that one process simulates.
 *
 * @param batteries consecutive rows with the same hub id share a connection
 * @param firstRow the row number that the recorder gets for the first battery
 * @param gateways connection {@code k} prefers gateway {@code k % gateways.size()}
 * @param authorityDirectory the authority that issues each connection's certificate; empty for
 *     plaintext
 */
public record FleetOptions(
    List<FleetRow> batteries,
    int firstRow,
    List<InetSocketAddress> gateways,
    Optional<Path> authorityDirectory,
    FieldConditions conditions,
    int threadCount,
    long seed) {}
