openapi: 3.1.0
info:
  title: Rubicell
  version: "1"
  description: >-
    Dispatch, fleet administration and settlement statements. Power is in watts, and export is
    positive. The caller's role is the OU of its certificate, and x-roles lists the roles that an
    operation admits. Every error is an RFC 9457 problem.
servers:
  - url: https://{host}:{port}
    description: Any api node.
    variables:
      host: {default: 127.0.0.1}
      port: {default: "7002"}
security:
  - clientCertificate: []
paths:
  /v1/instructions:
    post:
      operationId: submitInstruction
      summary: Submit an instruction or a cancellation, or learn the outcome of one by submitting it again
      x-roles: [operator]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Instruction"}}}
      responses:
        "200":
          description: Accepted. After this answer and from its start, no battery starts any part of an older instruction that it displaced.
          content: {application/json: {schema: {$ref: "#/components/schemas/Acceptance"}}}
        "400": {$ref: "#/components/responses/NotAccepted", description: invalid}
        "409": {$ref: "#/components/responses/NotAccepted", description: "id_conflict, out_of_order or predecessor_missing"}
        "410": {$ref: "#/components/responses/NotAccepted", description: outcome_unknown}
        "422": {$ref: "#/components/responses/NotAccepted", description: "insufficient_capacity, unknown_region, unknown_instruction, unsupported_by_ruleset, missing_prices, too_many_setpoints, too_many_unexpired, expired or issued_in_future"}
        "503": {$ref: "#/components/responses/NotAccepted", description: no_quorum or overloaded}
        "504": {$ref: "#/components/responses/NotAccepted", description: pending}
        default: {$ref: "#/components/responses/Problem"}
  /v1/instruction-batches:
    post:
      operationId: submitBatch
      summary: Submit instructions in order. If one is invalid, none is submitted.
      x-roles: [operator]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [instructions]
              properties:
                instructions: {type: array, minItems: 1, maxItems: 200, items: {$ref: "#/components/schemas/Instruction"}}
      responses:
        "200":
          description: One outcome for each instruction, in order.
          content:
            application/json:
              schema:
                type: object
                required: [outcomes]
                properties:
                  outcomes:
                    type: array
                    items:
                      oneOf: [{$ref: "#/components/schemas/Acceptance"}, {$ref: "#/components/schemas/NotAccepted"}]
        "400": {$ref: "#/components/responses/NotAccepted", description: invalid}
        default: {$ref: "#/components/responses/Problem"}
  /v1/instructions/{id}:
    get:
      operationId: getInstruction
      summary: Outcome, state and delivery of an instruction, normally until 24 hours after it ends
      x-roles: [operator, administrator, viewer, auditor]
      parameters: [{$ref: "#/components/parameters/Id"}]
      responses:
        "200":
          description: The outcome.
          content: {application/json: {schema: {$ref: "#/components/schemas/OutcomeEvent"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/events:
    get:
      operationId: listEvents
      summary: The resumable feed of outcomes, changes to bookings and statements, in journal order
      x-roles: [operator, administrator, viewer, auditor]
      parameters:
        - {name: after, in: query, description: "The previous next_after, from any api node. Without it, the latest events. A position beyond the journal's end gets 400.", schema: {type: integer, format: int64, minimum: 0}}
        - {name: limit, in: query, description: "It does not count changes to bookings, and a page of large events holds fewer.", schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
        - {name: wait_s, in: query, description: How long to wait if there is no event., schema: {type: integer, minimum: 0, maximum: 30, default: 0}}
      responses:
        "200":
          description: A page of events.
          content:
            application/json:
              schema:
                type: object
                required: [next_after, events]
                properties:
                  epoch: {type: integer, description: "A restore increases it."}
                  next_after: {type: integer, format: int64, description: "The position after this page. Once a restore may have lost events, it is no longer an index."}
                  events:
                    type: array
                    items:
                      oneOf: [{$ref: "#/components/schemas/OutcomeEvent"}, {$ref: "#/components/schemas/StatementEvent"}, {$ref: "#/components/schemas/DisplacedEvent"}, {$ref: "#/components/schemas/AtRiskEvent"}, {$ref: "#/components/schemas/UnsentEvent"}, {$ref: "#/components/schemas/SealIncompleteEvent"}, {$ref: "#/components/schemas/RestrictionEvent"}, {$ref: "#/components/schemas/DeclarationsEvent"}]
        "410": {$ref: "#/components/responses/Problem", description: "Some events after that position are no longer retained, or a restore may have lost events."}
        default: {$ref: "#/components/responses/Problem"}
  /v1/regions:
    get:
      operationId: listRegions
      summary: Available capacity, instructed power and metered power by region
      x-roles: [operator, administrator, viewer, auditor]
      parameters:
        - {name: duration_s, in: query, description: How long the capacity must last., schema: {type: integer, minimum: 1, maximum: 86400, default: 1800}}
        - {name: start_at, in: query, description: "Give the capacity that a booking from this time could have, up to 48 hours ahead.", schema: {type: string, format: date-time}}
      responses:
        "200":
          description: The fleet.
          content:
            application/json:
              schema:
                type: object
                required: [index, time, shard_count, last_seal, regions]
                properties:
                  index: {type: integer, format: int64}
                  time: {type: string, format: date-time}
                  shard_count: {type: integer}
                  last_seal: {type: integer, format: int64}
                  regions: {type: array, items: {$ref: "#/components/schemas/Region"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/regions/{id}/schedule:
    get:
      operationId: getSchedule
      summary: The spans of a region that have not ended, in order of time
      x-roles: [operator, administrator, viewer, auditor]
      parameters: [{$ref: "#/components/parameters/Id"}]
      responses:
        "200":
          description: The schedule.
          content: {application/json: {schema: {$ref: "#/components/schemas/Schedule"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/telemetry:
    get:
      operationId: streamTelemetry
      summary: Each region's power and stored energy once a second, as server-sent events
      x-roles: [operator, administrator, viewer, auditor]
      parameters:
        - {name: regions, in: query, description: Ids with commas between them. The default is all., schema: {type: string}}
        - {name: after, in: query, description: "A sample's id, to resume after it on any api node. Nodes keep 10 minutes. The header Last-Event-ID overrides it. Without either, the stream begins with the next sample.", schema: {type: integer, format: int64, minimum: 0}}
      responses:
        "200":
          description: The data of each event is a TelemetrySample. The stream ends after 5 s without one.
          content: {text/event-stream: {schema: {type: string}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/declarations:
    get:
      operationId: listDeclarations
      summary: Each region's baseline and sustainable limits for the next 96 half hours
      x-roles: [operator, administrator, viewer, auditor]
      parameters:
        - {name: regions, in: query, description: Ids with commas between them. The default is all., schema: {type: string}}
      responses:
        "200":
          description: The declarations.
          content: {application/json: {schema: {$ref: "#/components/schemas/Declarations"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/declarations.csv:
    get:
      operationId: listDeclarationsAsCsv
      summary: The declarations, with a row for each region and half hour
      x-roles: [operator, administrator, viewer, auditor]
      parameters:
        - {name: regions, in: query, description: Ids with commas between them. The default is all., schema: {type: string}}
      responses:
        "200":
          description: The columns are region_id, start_at, end_at, baseline_w, export_limit_w, import_limit_w, required_w and computed_at.
          content: {text/csv: {schema: {type: string}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/batteries:
    get:
      operationId: listBatteries
      summary: Batteries in order of enrolment, retired ones included, so that an offset never shifts
      x-roles: [operator, administrator, viewer, auditor]
      parameters:
        - {name: offset, in: query, schema: {type: integer, minimum: 0, default: 0}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
      responses:
        "200":
          description: A page. Only the last has fewer batteries than limit.
          content:
            application/json:
              schema:
                type: object
                required: [batteries]
                properties:
                  batteries: {type: array, items: {$ref: "#/components/schemas/Battery"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/batteries/{id}:
    get:
      operationId: getBattery
      summary: One battery's enrolment and availability
      x-roles: [operator, administrator, viewer, auditor]
      parameters: [{$ref: "#/components/parameters/Id"}]
      responses:
        "200":
          description: The battery.
          content: {application/json: {schema: {$ref: "#/components/schemas/Battery"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/fleet:
    post:
      operationId: importFleet
      summary: Enrol, change or move all the batteries of a CSV file, or none
      x-roles: [administrator]
      parameters:
        - {name: allow_changes, in: query, description: Whether a row may differ from an enrolled battery., schema: {type: boolean, default: false}}
        - {name: enrolled_from, in: query, description: The first Unix second for which new batteries may report., schema: {type: integer, format: int64, minimum: 0}}
        - {name: import_id, in: query, description: "A repeated request with the same id gets the counts of the first, for the latest 64 imports.", schema: {$ref: "#/components/schemas/Id"}}
      requestBody: {$ref: "#/components/requestBodies/Csv"}
      responses:
        "200":
          description: Every row is journaled.
          content:
            application/json:
              schema:
                type: object
                required: [row_count, enrolled_count, changed_count, moved_count, ignored_columns, warnings]
                properties:
                  row_count: {type: integer}
                  enrolled_count: {type: integer}
                  changed_count: {type: integer}
                  moved_count: {type: integer}
                  ignored_columns:
                    type: array
                    description: The columns of the file that had no effect.
                    items: {type: string}
                  warnings:
                    type: array
                    description: Values that are probably in the wrong unit, batteries to which enrolled_from did not apply, and regions that now cannot deliver a booking or lack prices.
                    items: {type: string}
        default: {$ref: "#/components/responses/Problem"}
  /v1/change-version:
    get:
      operationId: getChangeVersion
      summary: The version that an administrative change expects
      description: >-
        Send it as the header rubicell-expected-version of a change to the fleet, restrictions, rulesets or market values.
        The change is then refused with 412 version_conflict if a conflicting one that was requested later has run, or the leader has changed.
      x-roles: [operator, administrator, viewer, auditor]
      responses:
        "200":
          description: A version for one change.
          content: {application/json: {schema: {type: object, required: [version], properties: {version: {type: string}}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/fleet/exclude:
    post:
      operationId: excludeBatteries
      summary: Stop dispatching batteries at once
      x-roles: [administrator]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [battery_ids]
              properties:
                battery_ids: {type: array, minItems: 1, maxItems: 10000, items: {$ref: "#/components/schemas/Id"}}
                until: {type: string, format: date-time, description: When the batteries are included again.}
      responses:
        "200": {$ref: "#/components/responses/Committed"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/fleet/include:
    post:
      operationId: includeBatteries
      summary: Dispatch excluded batteries again
      x-roles: [administrator]
      requestBody: {$ref: "#/components/requestBodies/BatteryIds"}
      responses:
        "200": {$ref: "#/components/responses/Committed"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/fleet/retire:
    post:
      operationId: retireBatteries
      summary: Remove batteries permanently, from the next period
      x-roles: [administrator]
      requestBody: {$ref: "#/components/requestBodies/BatteryIds"}
      responses:
        "200": {$ref: "#/components/responses/Committed"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/restrictions:
    get:
      operationId: listRestrictions
      summary: Restrictions in order of their ids
      description: At most one of zone_id, battery_id and region_id may be given. An id that the fleet does not have gets 404.
      x-roles: [operator, administrator, viewer, auditor]
      parameters:
        - {name: zone_id, in: query, schema: {$ref: "#/components/schemas/Id"}}
        - {name: battery_id, in: query, description: Selects the restrictions of the battery and of its zone., schema: {$ref: "#/components/schemas/Id"}}
        - {name: region_id, in: query, schema: {$ref: "#/components/schemas/Id"}}
        - {name: include_ended, in: query, description: Whether to list those that ended in the last 24 hours., schema: {type: boolean, default: false}}
        - {name: after, in: query, description: The previous next_after., schema: {type: string}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
      responses:
        "200":
          description: A page, which may be short or empty although more follow.
          content:
            application/json:
              schema:
                type: object
                required: [time, next_after, restrictions]
                properties:
                  time: {type: string, format: date-time}
                  next_after: {type: [string, "null"], description: Null on the last page.}
                  restrictions: {type: array, items: {$ref: "#/components/schemas/Restriction"}}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: addRestriction
      summary: Add a network limit, an opt-out or a reserve
      description: It needs zone_id or battery_ids, and at least one of max_export_w, max_import_w and reserve_wh. A repeat changes nothing.
      x-roles: [administrator]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [restriction_id, end_at]
              properties:
                restriction_id: {$ref: "#/components/schemas/Id"}
                zone_id: {$ref: "#/components/schemas/Id"}
                battery_ids: {type: array, maxItems: 100000, items: {$ref: "#/components/schemas/Id"}}
                start_at: {type: string, format: date-time, description: "Without it, the restriction starts now."}
                end_at: {type: string, format: date-time}
                max_export_w: {type: integer, minimum: 0, maximum: 1000000000, description: "The limit of the zone's total, or of each battery."}
                max_import_w: {type: integer, minimum: 0, maximum: 1000000000, description: "The same for import, as a magnitude. Two limits of 0 release the batteries."}
                reserve_wh: {type: integer, minimum: 0, maximum: 1000000000, description: The energy that each battery keeps.}
      responses:
        "200": {$ref: "#/components/responses/RestrictionsAdded"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/restrictions/import:
    post:
      operationId: importRestrictions
      summary: Add all the restrictions of a CSV file, or none
      x-roles: [administrator]
      requestBody: {$ref: "#/components/requestBodies/Csv"}
      responses:
        "200": {$ref: "#/components/responses/RestrictionsAdded"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/restrictions/end:
    post:
      operationId: endRestrictions
      summary: End restrictions now, or withdraw them before they start
      x-roles: [administrator]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [restriction_ids]
              properties:
                restriction_ids: {type: array, minItems: 1, maxItems: 50000, items: {$ref: "#/components/schemas/Id"}}
      responses:
        "200": {$ref: "#/components/responses/Committed"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/restrictions/{id}:
    get:
      operationId: getRestriction
      summary: One restriction, until 24 hours after its end
      x-roles: [operator, administrator, viewer, auditor]
      parameters: [{$ref: "#/components/parameters/Id"}]
      responses:
        "200":
          description: The restriction.
          content: {application/json: {schema: {$ref: "#/components/schemas/Restriction"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/console-links:
    post:
      operationId: createConsoleLink
      summary: Create a single-use link that logs a browser in to this node's console as the caller
      x-roles: [operator, administrator, viewer, auditor]
      responses:
        "200":
          description: The link.
          content:
            application/json:
              schema:
                type: object
                required: [url, login_url, expires_in_s]
                properties:
                  url: {type: string, format: uri}
                  login_url: {type: string, format: uri, description: A secret until it is used or expires.}
                  expires_in_s: {type: integer}
        default: {$ref: "#/components/responses/Problem"}
  /v1/revocations:
    get:
      operationId: listRevocations
      summary: Revocations in journal order
      x-roles: [operator, administrator, viewer, auditor]
      parameters:
        - {name: offset, in: query, schema: {type: integer, minimum: 0, default: 0}}
      responses:
        "200":
          description: A page of up to 1,000, which is empty after the last.
          content:
            application/json:
              schema:
                type: object
                required: [revocations]
                properties:
                  revocations: {type: array, items: {type: string, description: "A serial number, or ROLE:NAME@ISSUED_UNTIL."}}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: revokeCertificate
      summary: Revoke one certificate, or those of an identity, and close their connections
      x-roles: [administrator]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              description: Has serial_number, identity, or signing_key and first_seal.
              properties:
                signing_key: {type: string, description: "A settler's or an api node's Ed25519 key in lower-case hexadecimal, which `statement rotate-key` retires."}
                first_seal: {type: integer, format: int64, description: The first seal that signing_key must not sign.}
                serial_number: {type: string, description: 32 hexadecimal digits. Colons and leading zeros are ignored.}
                identity: {type: string, description: "ROLE:NAME"}
                issued_until:
                  type: integer
                  format: int64
                  description: The identity's certificates that were issued up to this Unix second are revoked. The default is the cluster's time, and the maximum is 60 s later.
      responses:
        "200":
          description: The revocation is journaled.
          content:
            application/json:
              schema:
                type: object
                required: [index]
                properties:
                  index: {type: integer, format: int64}
                  serial_number: {type: string}
                  identity: {type: string}
                  issued_until: {type: integer, format: int64}
        default: {$ref: "#/components/responses/Problem"}
  /v1/revisions:
    post:
      operationId: requestRevisions
      summary: Make the next seal revise periods over a day old too
      x-roles: [administrator]
      responses:
        "200": {$ref: "#/components/responses/Committed"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/shards:
    post:
      operationId: addShard
      summary: Add the next metering shard
      x-roles: [administrator]
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [shard], properties: {shard: {type: integer, minimum: 1}}}
      responses:
        "200": {$ref: "#/components/responses/Committed"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/rebalance:
    post:
      operationId: rebalanceShards
      summary: Divide the batteries equally among the metering shards, from effective_period
      x-roles: [administrator]
      responses:
        "200": {$ref: "#/components/responses/Committed"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/market/system-prices:
    post:
      operationId: importSystemPrices
      summary: Journal system prices
      x-roles: [administrator]
      parameters:
        - {name: import_id, in: query, description: A repeated request with the same id also reports what earlier attempts added or changed., schema: {$ref: "#/components/schemas/Id"}}
      requestBody: {$ref: "#/components/requestBodies/MarketFile"}
      responses:
        "200": {$ref: "#/components/responses/MarketImport"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/market/baselines:
    post:
      operationId: importBaselines
      summary: Journal baselines for periods that are not fixed
      x-roles: [administrator]
      parameters:
        - {name: import_id, in: query, description: A repeated request with the same id also reports what earlier attempts added or changed., schema: {$ref: "#/components/schemas/Id"}}
      requestBody: {$ref: "#/components/requestBodies/MarketFile"}
      responses:
        "200": {$ref: "#/components/responses/MarketImport"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/market/baselines/from-history:
    post:
      operationId: deriveBaselines
      summary: Journal baselines that are derived from the statements of recent like days
      x-roles: [administrator]
      parameters:
        - {name: days, in: query, description: The London days after today that get baselines too., schema: {type: integer, minimum: 0, maximum: 7, default: 1}}
        - {name: import_id, in: query, description: A repeated request with the same id also reports what earlier attempts added or changed., schema: {$ref: "#/components/schemas/Id"}}
      responses:
        "200": {$ref: "#/components/responses/MarketImport"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/market/bid-offer-prices:
    post:
      operationId: importBidOfferPrices
      summary: Journal bid and offer prices for periods that are not fixed
      x-roles: [administrator]
      parameters:
        - {name: import_id, in: query, description: A repeated request with the same id also reports what earlier attempts added or changed., schema: {$ref: "#/components/schemas/Id"}}
      requestBody: {$ref: "#/components/requestBodies/MarketFile"}
      responses:
        "200": {$ref: "#/components/responses/MarketImport"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/meter-corrections:
    get:
      operationId: listMeterCorrections
      summary: The open meter corrections and the last 100 others, without their rows
      x-roles: [operator, administrator, viewer, auditor]
      responses:
        "200":
          description: Oldest first.
          content: {application/json: {schema: {type: object, required: [corrections], properties: {corrections: {type: array, items: {$ref: "#/components/schemas/MeterCorrection"}}}}}}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: proposeMeterCorrection
      summary: Propose to scale or replace readings
      x-roles: [administrator]
      parameters:
        - {name: correction_id, in: query, required: true, schema: {$ref: "#/components/schemas/Id"}}
        - {name: reason, in: query, required: true, schema: {type: string, maxLength: 500}}
      requestBody:
        required: true
        description: The columns are battery_id, start_at, end_at, and scale or energy_j.
        content: {text/csv: {schema: {type: string}}}
      responses:
        "200": {$ref: "#/components/responses/MeterCorrection"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/meter-corrections/{id}:
    get:
      operationId: getMeterCorrection
      summary: One meter correction, with its rows
      x-roles: [operator, administrator, viewer, auditor]
      parameters:
        - {$ref: "#/components/parameters/Id"}
      responses:
        "200": {$ref: "#/components/responses/MeterCorrection"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/meter-corrections/{id}/approve:
    post:
      operationId: approveMeterCorrection
      summary: Approve a meter correction, which revises its periods
      x-roles: [operator]
      parameters:
        - {$ref: "#/components/parameters/Id"}
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, required: [sha256], properties: {sha256: {type: string}}}}}
      responses:
        "200": {$ref: "#/components/responses/MeterCorrection"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/meter-corrections/{id}/reject:
    post:
      operationId: rejectMeterCorrection
      summary: Reject or withdraw a pending meter correction
      x-roles: [operator, administrator]
      parameters:
        - {$ref: "#/components/parameters/Id"}
      responses:
        "200": {$ref: "#/components/responses/MeterCorrection"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/regions/{id}/market-inputs:
    get:
      operationId: listMarketInputs
      summary: The prices and baselines that would settle an instruction in a region
      x-roles: [operator, administrator, viewer, auditor]
      parameters:
        - {$ref: "#/components/parameters/Id"}
        - {name: first_period, in: query, description: The default and the minimum is the current period., schema: {type: integer, format: int64}}
        - {name: period_count, in: query, schema: {type: integer, minimum: 1, maximum: 200, default: 48}}
      responses:
        "200":
          description: The inputs of consecutive periods.
          content: {application/json: {schema: {$ref: "#/components/schemas/MarketInputs"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/rulesets:
    post:
      operationId: publishRuleset
      summary: Journal a ruleset for a period that has not begun
      x-roles: [administrator]
      parameters:
        - {name: effective_period, in: query, description: The default is the first period from which the ruleset can apply., schema: {type: integer, format: int64}}
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Ruleset"}
      responses:
        "200": {$ref: "#/components/responses/RulesetChange"}
        default: {$ref: "#/components/responses/Problem"}
    get:
      operationId: listRulesets
      summary: Every ruleset that was not withdrawn
      x-roles: [operator, administrator, viewer, auditor]
      responses:
        "200":
          description: The rulesets in journal order.
          content: {application/json: {schema: {$ref: "#/components/schemas/Rulesets"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/rulesets/{effective_period}/withdraw:
    post:
      operationId: withdrawRuleset
      summary: Withdraw the ruleset of a period that has not begun
      x-roles: [administrator]
      parameters:
        - {name: effective_period, in: path, required: true, schema: {type: integer, format: int64}}
      responses:
        "200": {$ref: "#/components/responses/RulesetChange"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/statements:
    get:
      operationId: listStatements
      summary: Published revisions of a span of periods
      x-roles: [operator, administrator, viewer, auditor]
      parameters:
        - {name: from, in: query, description: "A period index, a settlement date or an RFC 3339 time.", schema: {type: string}}
        - {name: to, in: query, description: "A period index, a settlement date or an RFC 3339 time.", schema: {type: string}}
      responses:
        "200":
          description: A page of statements.
          content: {application/json: {schema: {$ref: "#/components/schemas/StatementPage"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/statements/{period}/{revision}:
    get:
      operationId: getStatement
      summary: The signed bytes of a statement
      x-roles: [operator, administrator, viewer, auditor]
      parameters:
        - {$ref: "#/components/parameters/Period"}
        - {$ref: "#/components/parameters/Revision"}
      responses:
        "200":
          description: Canonical JSON.
          content: {application/json: {schema: {type: object}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/statements/{period}/{revision}/bundle:
    get:
      operationId: getBundleListing
      summary: The content of a statement's bundle
      x-roles: [operator, administrator, viewer, auditor]
      parameters:
        - {$ref: "#/components/parameters/Period"}
        - {$ref: "#/components/parameters/Revision"}
      responses:
        "200":
          description: Small documents in full, and references to the other files.
          content: {application/json: {schema: {$ref: "#/components/schemas/BundleListing"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/statements/{period}/{revision}/bundle.zip:
    get:
      operationId: downloadBundle
      summary: A whole bundle
      x-roles: [operator, administrator, viewer, auditor]
      parameters:
        - {$ref: "#/components/parameters/Period"}
        - {$ref: "#/components/parameters/Revision"}
      responses:
        "200":
          description: A ZIP archive.
          content: {application/zip: {schema: {type: string, format: binary}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/statements/{period}/{revision}/bundle/{name}:
    get:
      operationId: getBundleFile
      summary: One top-level file of a bundle, or a correction's changed-batteries.csv
      x-roles: [operator, administrator, viewer, auditor]
      parameters:
        - {$ref: "#/components/parameters/Period"}
        - {$ref: "#/components/parameters/Revision"}
        - {name: name, in: path, required: true, example: batteries.csv, schema: {type: string}}
      responses:
        "200":
          description: The exact bytes of the file, as JSON, CSV or plain text.
          content: {"*/*": {schema: {type: string, format: binary}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/statement-files:
    get:
      operationId: getFileRange
      summary: A byte range of a file in a bundle listing
      x-roles: [operator, administrator, viewer, auditor]
      parameters:
        - {name: source, in: query, required: true, schema: {type: string}}
        - {name: offset, in: query, schema: {type: integer, format: int64}}
        - {name: length, in: query, schema: {type: integer, format: int64}}
      responses:
        "200":
          description: The bytes.
          content: {application/octet-stream: {schema: {type: string, format: binary}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/consistency-proof:
    get:
      operationId: getConsistencyProof
      summary: Proof that a checkpoint extends an earlier one
      x-roles: [operator, administrator, viewer, auditor]
      parameters:
        - {name: old_size, in: query, required: true, schema: {type: integer, format: int64}}
        - {name: new_size, in: query, required: true, schema: {type: integer, format: int64}}
      responses:
        "200":
          description: An RFC 6962 consistency proof.
          content: {text/plain: {schema: {type: string}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/log-checkpoints/{seal}:
    get:
      operationId: getLogCheckpoint
      summary: A seal's checkpoint, signed by one settler for C2SP witnesses
      x-roles: [operator, administrator, viewer, auditor]
      parameters:
        - {name: seal, in: path, required: true, schema: {type: integer, format: int64}}
        - {name: origin, in: query, required: true, description: The name of a key that `rubicell log-keys` prints., schema: {type: string}}
      responses:
        "200":
          description: A signed note.
          content: {text/plain: {schema: {type: string}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/openapi.yaml:
    get:
      operationId: getOpenApiDocument
      summary: This document
      x-roles: [operator, administrator, viewer, auditor]
      responses:
        "200":
          description: OpenAPI 3.1.
          content: {application/yaml: {schema: {type: string, format: binary}}}
        default: {$ref: "#/components/responses/Problem"}
components:
  securitySchemes:
    clientCertificate: {type: mutualTLS}
  parameters:
    Id: {name: id, in: path, required: true, schema: {$ref: "#/components/schemas/Id"}}
    Period: {name: period, in: path, required: true, description: Its start in Unix seconds divided by the period length., schema: {type: integer, format: int64}}
    Revision: {name: revision, in: path, required: true, schema: {type: string, pattern: "^([0-9]+|latest)$"}}
  requestBodies:
    Csv:
      required: true
      description: The text of a CSV file. The media type of the request is ignored.
      content: {text/plain: {schema: {type: string}}}
    MarketFile:
      required: true
      description: The text of a CSV or JSON file. The media type of the request is ignored.
      content: {text/plain: {schema: {type: string}}}
    BatteryIds:
      required: true
      content:
        application/json:
          schema:
            type: object
            required: [battery_ids]
            properties:
              battery_ids: {type: array, minItems: 1, maxItems: 10000, items: {$ref: "#/components/schemas/Id"}}
  responses:
    MeterCorrection:
      description: The correction, with its rows.
      content: {application/json: {schema: {$ref: "#/components/schemas/MeterCorrection"}}}
    Problem:
      description: An error.
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
    NotAccepted:
      description: Any other answer to a submission than its acceptance.
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/NotAccepted"}}}
    Committed:
      description: The change is journaled.
      content: {application/json: {schema: {$ref: "#/components/schemas/Committed"}}}
    MarketImport:
      description: What the import changed and what it refused.
      content: {application/json: {schema: {$ref: "#/components/schemas/MarketImport"}}}
    RestrictionsAdded:
      description: Every restriction is journaled, and the newest setpoints obey it.
      content: {application/json: {schema: {$ref: "#/components/schemas/RestrictionsAdded"}}}
    RulesetChange:
      description: The change is journaled.
      content: {application/json: {schema: {$ref: "#/components/schemas/RulesetChange"}}}
  schemas:
    MeterCorrection:
      type: object
      required: [correction_id, state, sha256, proposed_by, reason, row_count]
      properties:
        correction_id: {type: string}
        state: {type: string, enum: [pending, approved, applied, rejected]}
        sha256: {type: string}
        proposed_by: {type: string}
        decided_by: {type: string}
        reason: {type: string}
        row_count: {type: integer}
        rows:
          type: array
          items:
            type: object
            required: [battery_id, start_at, end_at]
            properties:
              battery_id: {type: string}
              start_at: {type: string, format: date-time}
              end_at: {type: string, format: date-time}
              scale: {type: string, description: A decimal.}
              energy_j: {type: integer}
    Id: {type: string, pattern: "^[A-Za-z0-9_-]{1,64}$"}
    Digest: {type: string, pattern: "^[0-9a-f]{64}$"}
    Power: {type: integer, format: int64, minimum: -1000000000000, maximum: 1000000000000}
    Ruleset: {type: object, description: An algorithm version and its parameters.}
    Instruction:
      type: object
      additionalProperties: false
      required: [instruction_id, issued_at]
      description: Has exactly one of power_w, profile, cease and cancel.
      # Client generators drop the properties of a schema that also has oneOf, and ignore this form.
      if: {type: object}
      then:
        oneOf:
          - required: [regions, power_w, duration_s, price_per_mwh]
          - required: [regions, profile, price_per_mwh]
          - required: [regions, cease]
          - required: [cancel]
      properties:
        instruction_id: {$ref: "#/components/schemas/Id"}
        issued_at: {type: string, format: date-time, description: "At most 5 s before and 1 s after the cluster's time. It is part of the content, so keep it in every retry."}
        regions: {type: array, minItems: 1, maxItems: 1024, uniqueItems: true, items: {type: string}, description: "Region ids, or only * for the whole fleet."}
        price_per_mwh:
          description: GBP as a number or a string, with at most five decimals and a magnitude of at most 1000000. It may be negative.
          if: {not: {type: number}}
          then: {type: string}
        power_w: {$ref: "#/components/schemas/Power"}
        duration_s: {type: integer, minimum: 1, maximum: 86400}
        profile:
          description: Power is linear between points. Offsets start at 0 and never decrease, equal ones make a step, and the last is the end.
          type: array
          minItems: 2
          maxItems: 8
          items:
            type: object
            additionalProperties: false
            required: [offset_ms, power_w]
            properties:
              offset_ms: {type: integer, minimum: 0, maximum: 86400000}
              power_w: {$ref: "#/components/schemas/Power"}
        cease: {type: boolean, description: "Must be true if present. It ends every instruction in the regions, bookings included. A profile of 0 W at offsets 0 and 1000 is the same request."}
        cancel: {$ref: "#/components/schemas/Id", description: "The instruction to end in all its regions. A cancellation takes no regions, price or start, and waits for this id as for after."}
        start_at: {type: string, format: date-time, description: "At most 48 hours after issued_at. The default is on acceptance. If it has passed, only the remainder runs."}
        after: {$ref: "#/components/schemas/Id", description: "Wait for this instruction to be journaled first. Without a sequence, an instruction whose wait ends first is refused as predecessor_missing, not finally."}
        after_timeout_ms: {type: integer, minimum: 0, maximum: 3000, default: 100, description: "The longest wait for that instruction to arrive. If it has arrived and is itself waiting, all but a cease wait with it, for at most 3000 ms in total."}
        client_id: {$ref: "#/components/schemas/Id", description: Names one series of sequences of the caller. It needs sequence.}
        sequence: {type: integer, format: int64, minimum: 0, description: "Orders the requests of one client_id that have equal issued_at. Assign it once, and keep it in every retry."}
    Acceptance:
      type: object
      required: [instruction_id, outcome, status, index, start_at, end_at, barrier_wait_us, timing, unsent, displaced, at_risk, receipt]
      properties:
        instruction_id: {$ref: "#/components/schemas/Id"}
        outcome: {enum: [accepted]}
        status: {type: integer}
        index: {type: integer, format: int64}
        start_at: {type: string, format: date-time}
        end_at: {type: string, format: date-time}
        barrier_wait_us: {type: integer, format: int64, description: "From the commit to this answer, up to about one delivery window."}
        timing: {$ref: "#/components/schemas/Timing", description: The stages of the attempt that this answers.}
        unsent: {type: boolean, description: "Whether the instruction has already ended without reaching any battery, as after an outage. It is settled all the same."}
        displaced: {type: array, items: {$ref: "#/components/schemas/Displacement"}, description: Every part of an older instruction that this one took out of force.}
        at_risk: {type: array, items: {$ref: "#/components/schemas/EnergyDeficit"}, description: The bookings whose missing energy this one increased.}
        at_risk_deferred: {type: boolean, description: "If true, at_risk is empty, and the feed reports the bookings at risk within seconds."}
        skipped_regions: {type: array, items: {$ref: "#/components/schemas/Id"}, description: "The regions that a cease left unchanged, because they had accepted an instruction issued later."}
        receipt: {$ref: "#/components/schemas/Receipt"}
    Timing:
      type: object
      description: Where an accepted request spent its time at the dispatch leader.
      required: [queue_us, split_us, commit_us, barrier_us]
      properties:
        queue_us: {type: integer, format: int64, description: The wait for its predecessors and for earlier requests.}
        split_us: {type: integer, format: int64, description: The decision and the split.}
        commit_us: {type: integer, format: int64, description: "Replication to a majority's disks, and applying the entry."}
        barrier_us: {type: integer, format: int64, description: The wait until no older setpoint could start.}
        barrier_holder:
          type: object
          description: What the barrier last waited for. Absent if it did not wait.
          required: [gateway]
          properties:
            gateway: {type: string}
            region_id: {type: string, description: The region of an older setpoint that could still start. Absent if the gateway had not reported.}
            link_class: {type: integer, description: The link class of that setpoint's battery. Absent if the gateway had not sent it.}
    InstructionReference:
      type: object
      description: The id is absent once the outcome of that instruction is no longer retained.
      required: [instruction_index]
      properties:
        instruction_id: {$ref: "#/components/schemas/Id"}
        instruction_index: {type: integer, format: int64}
    Displacement:
      type: object
      required: [instruction_index, start_at, end_at, regions]
      properties:
        instruction_id: {$ref: "#/components/schemas/Id"}
        instruction_index: {type: integer, format: int64}
        start_at: {type: string, format: date-time}
        end_at: {type: string, format: date-time}
        regions: {type: array, items: {$ref: "#/components/schemas/Id"}}
    EnergyDeficit:
      type: object
      required: [instruction_index, region_id, missing_wh]
      properties:
        instruction_id: {$ref: "#/components/schemas/Id"}
        instruction_index: {type: integer, format: int64}
        region_id: {$ref: "#/components/schemas/Id"}
        missing_wh: {type: integer, format: int64}
    Schedule:
      type: object
      required: [region_id, index, time, spans]
      properties:
        region_id: {$ref: "#/components/schemas/Id"}
        index: {type: integer, format: int64}
        time: {type: string, format: date-time}
        spans: {type: array, items: {$ref: "#/components/schemas/ScheduledSpan"}}
    ScheduledSpan:
      type: object
      required: [instruction_index, start_at, end_at, state, missing_wh, profile]
      properties:
        instruction_id: {$ref: "#/components/schemas/Id"}
        instruction_index: {type: integer, format: int64}
        start_at: {type: string, format: date-time}
        end_at: {type: string, format: date-time}
        state: {enum: [scheduled, active]}
        missing_wh: {type: integer, format: int64, description: The energy that the region is projected to lack for this span.}
        profile:
          description: The region's power during the span, with offsets from start_at.
          type: array
          items:
            type: object
            required: [offset_ms, power_w]
            properties:
              offset_ms: {type: integer}
              power_w: {$ref: "#/components/schemas/Power"}
    SpanInForce:
      type: object
      required: [start_at, end_at, regions]
      properties:
        start_at: {type: string, format: date-time}
        end_at: {type: string, format: date-time}
        regions: {type: array, items: {$ref: "#/components/schemas/Id"}}
        cut_by: {$ref: "#/components/schemas/InstructionReference", description: The last instruction or cancellation that shortened it.}
    Receipt:
      type: object
      required: [cluster_id, instruction_id, index, entry_hash, request_digest, signature]
      properties:
        cluster_id: {type: string}
        instruction_id: {$ref: "#/components/schemas/Id"}
        index: {type: string}
        entry_hash: {$ref: "#/components/schemas/Digest"}
        request_digest: {$ref: "#/components/schemas/Digest"}
        signature: {type: string}
    Problem:
      type: object
      required: [type, title, status, reason, detail]
      properties:
        type: {type: string}
        title: {type: string}
        status: {type: integer}
        reason: {type: string}
        detail: {type: string}
    NotAccepted:
      type: object
      required: [instruction_id, outcome, type, title, status, reason, detail]
      properties:
        instruction_id: {type: string}
        outcome: {enum: [refused, pending, outcome_unknown]}
        final: {type: boolean}
        index: {type: integer, format: int64}
        available_w: {type: integer, format: int64}
        type: {type: string}
        title: {type: string}
        status: {type: integer}
        reason: {enum: [insufficient_capacity, unknown_region, expired, issued_in_future, out_of_order, too_many_unexpired, unknown_instruction, unsupported_by_ruleset, missing_prices, too_many_setpoints, forbidden, id_conflict, predecessor_missing, no_quorum, overloaded, invalid, pending, outcome_unknown]}
        detail: {type: string}
    OutcomeEvent:
      type: object
      required: [event, index, time, instruction_id, outcome]
      properties:
        event: {enum: [outcome]}
        index: {type: integer, format: int64}
        time: {type: string, format: date-time}
        instruction_id: {$ref: "#/components/schemas/Id"}
        caller: {type: string, description: "The role:name of the certificate that submitted it. Absent for outcomes in a snapshot of format version 1."}
        outcome: {enum: [accepted, refused]}
        cancel: {$ref: "#/components/schemas/Id", description: "The target, if this is a cancellation."}
        state: {enum: [scheduled, active, completed, superseded, cancelled]}
        spans: {type: array, items: {$ref: "#/components/schemas/SpanInForce"}, description: "When and where it was, is or will be in force."}
        ended_by: {$ref: "#/components/schemas/InstructionReference", description: What superseded or cancelled it.}
        displaced: {type: array, items: {$ref: "#/components/schemas/Displacement"}, description: Every part of an older instruction that this one took out of force.}
        at_risk: {type: array, items: {$ref: "#/components/schemas/EnergyDeficit"}, description: The bookings whose missing energy this one increased.}
        at_risk_deferred: {type: boolean, description: "If true, at_risk is empty, and the feed reports the bookings at risk within seconds."}
        skipped_regions: {type: array, items: {$ref: "#/components/schemas/Id"}, description: "The regions that a cease left unchanged, because they had accepted an instruction issued later."}
        entry_hash: {$ref: "#/components/schemas/Digest"}
        start_at: {type: string, format: date-time}
        end_at: {type: string, format: date-time}
        peak_power_w: {type: integer, format: int64}
        price_per_mwh: {type: string}
        max_shortfall_w: {type: integer, format: int64, description: The largest shortfall of any one re-split.}
        regions: {type: array, items: {type: string}, description: "A refusal has those that were requested, or only * for the whole fleet. It has none if they were over 64, or if it is a cancellation."}
        delivery: {$ref: "#/components/schemas/Delivery"}
        timing: {$ref: "#/components/schemas/Timing", description: "The stages of its first acknowledgement. Only a status has it, until the leader changes or has acknowledged 16,384 more that were as fast, or as slow."}
        unsent: {type: boolean, description: Present and true if the instruction has ended without reaching any battery.}
        final: {type: boolean}
        reason: {enum: [insufficient_capacity, unknown_region, expired, issued_in_future, out_of_order, too_many_unexpired, unknown_instruction, unsupported_by_ruleset, missing_prices, too_many_setpoints]}
        available_w: {type: integer, format: int64}
        detail: {type: string}
    Delivery:
      type: object
      description: Counts setpoints, including those of re-splits.
      required: [applied, superseded, undelivered, unconfirmed, idle, continued, pending]
      properties:
        applied: {type: integer, format: int64}
        superseded: {type: integer, format: int64}
        undelivered: {type: integer, format: int64}
        unconfirmed: {type: integer, format: int64}
        idle: {type: integer, format: int64, description: Setpoints of 0 W for batteries that were already idle.}
        continued: {type: integer, format: int64, description: Setpoints whose power the battery had already confirmed.}
        pending: {type: integer, format: int64}
    DisplacedEvent:
      type: object
      description: A booking lost this span.
      required: [event, index, time, caused_by, instruction_index, start_at, end_at, regions]
      properties:
        event: {enum: [displaced]}
        index: {type: integer, format: int64, description: The index of the outcome that caused it.}
        time: {type: string, format: date-time}
        caused_by: {$ref: "#/components/schemas/Id"}
        instruction_id: {$ref: "#/components/schemas/Id"}
        instruction_index: {type: integer, format: int64}
        start_at: {type: string, format: date-time}
        end_at: {type: string, format: date-time}
        regions: {type: array, items: {$ref: "#/components/schemas/Id"}}
    UnsentEvent:
      type: object
      description: >-
        Accepted instructions whose spans have all ended, and that reached no battery (unsent), or that none confirmed although some may have applied them (unconfirmed),
        or for which no battery in some regions confirmed the setpoints of the first 3 s (partly_unsent). For an instruction with power, only setpoints with power count.
        One that was replaced within 3 s is listed only if, by its end, no battery in its region had confirmed anything for 3 s.
        A cease or cancellation is listed for the regions in which no battery confirmed the stop, unless all that had power were known to be idle.
      required: [event, index, time, instructions]
      properties:
        event: {enum: [unsent, unconfirmed, partly_unsent]}
        index: {type: integer, format: int64}
        time: {type: string, format: date-time}
        instructions:
          type: array
          items:
            type: object
            required: [instruction_id, instruction_index]
            properties:
              instruction_id: {$ref: "#/components/schemas/Id"}
              instruction_index: {type: integer, format: int64}
              regions: {type: array, items: {$ref: "#/components/schemas/Id"}, description: The regions that a partly unsent instruction missed.}
    AtRiskEvent:
      type: object
      description: It has no caused_by if no request caused it, as when batteries go offline.
      required: [event, index, time, instruction_index, region_id, missing_wh]
      properties:
        event: {enum: [at_risk]}
        index: {type: integer, format: int64, description: "The index of the outcome or the restrictions that caused it, or a later one if that outcome has at_risk_deferred."}
        time: {type: string, format: date-time}
        caused_by: {$ref: "#/components/schemas/Id"}
        instruction_id: {$ref: "#/components/schemas/Id"}
        instruction_index: {type: integer, format: int64}
        region_id: {$ref: "#/components/schemas/Id"}
        missing_wh: {type: integer, format: int64}
    SealIncompleteEvent:
      type: object
      description: Periods were closed without the newest readings of some shards, which follow in corrections.
      required: [event, index, time, seal, first_period, last_period, missing_shards]
      properties:
        event: {enum: [seal_incomplete]}
        index: {type: integer, format: int64}
        time: {type: string, format: date-time}
        seal: {type: integer, format: int64}
        first_period: {type: integer, format: int64}
        last_period: {type: integer, format: int64}
        missing_shards: {type: array, items: {type: integer}}
    DeclarationsEvent:
      type: object
      description: The declarations of these regions have changed for some half hours from start_at until end_at.
      required: [event, index, time, start_at, end_at, regions]
      properties:
        event: {enum: [declarations_changed]}
        index: {type: integer, format: int64}
        time: {type: string, format: date-time}
        start_at: {type: string, format: date-time}
        end_at: {type: string, format: date-time}
        regions: {type: array, items: {$ref: "#/components/schemas/Id"}}
    Declarations:
      type: object
      required: [start_at, interval_s, regions]
      properties:
        start_at: {type: string, format: date-time, description: The start of the first half hour.}
        interval_s: {type: integer}
        regions: {type: array, items: {$ref: "#/components/schemas/RegionDeclaration"}}
    RegionDeclaration:
      type: object
      description: Each array has a value for each half hour. The limits are magnitudes.
      required: [region_id, computed_at, baseline_w, export_limit_w, import_limit_w, required_w]
      properties:
        region_id: {$ref: "#/components/schemas/Id"}
        computed_at: {type: string, format: date-time}
        baseline_w: {type: array, items: {type: integer, format: int64}}
        export_limit_w: {type: array, items: {type: integer, format: int64}}
        import_limit_w: {type: array, items: {type: integer, format: int64}}
        required_w: {type: array, items: {type: integer, format: int64}, description: As in a region's capacity.}
    TelemetrySample:
      type: object
      required: [id, time, regions]
      properties:
        id: {type: integer, format: int64, description: The Unix second of time.}
        time: {type: string, format: date-time}
        regions: {type: array, items: {$ref: "#/components/schemas/RegionSample"}}
    RegionSample:
      type: object
      description: If reporting_count is 0, it has no metered_w, stored_wh or age_ms.
      required: [region_id, instruction_index, instructed_w, battery_count, reporting_count]
      properties:
        region_id: {$ref: "#/components/schemas/Id"}
        instruction_index: {type: integer, format: int64, description: "The instruction in force, or 0."}
        instructed_w: {type: integer, format: int64}
        battery_count: {type: integer}
        reporting_count: {type: integer, description: The batteries that the sums cover.}
        metered_w: {type: integer, format: int64}
        stored_wh: {type: integer, format: int64}
        age_ms: {type: integer, description: The mean time since their readings reached the cluster.}
    RestrictionEvent:
      type: object
      required: [event, index, time, restriction_count, restrictions]
      properties:
        event: {enum: [restrictions_added, restrictions_ended]}
        index: {type: integer, format: int64}
        time: {type: string, format: date-time}
        restriction_count: {type: integer}
        restrictions: {type: array, description: "The first 100, each with its first three batteries.", items: {$ref: "#/components/schemas/Restriction"}}
    Restriction:
      type: object
      required: [restriction_id, battery_ids, battery_count, start_at, end_at, state, caller, index]
      properties:
        restriction_id: {$ref: "#/components/schemas/Id"}
        zone_id: {type: [string, "null"]}
        battery_ids: {type: array, items: {$ref: "#/components/schemas/Id"}}
        battery_count: {type: integer, description: The number of batteries that it names by id.}
        start_at: {type: string, format: date-time}
        end_at: {type: string, format: date-time, description: "Its own end, or the time at which it was ended."}
        max_export_w: {type: [integer, "null"]}
        max_import_w: {type: [integer, "null"]}
        reserve_wh: {type: [integer, "null"]}
        guaranteed_from: {type: [string, "null"], format: date-time, description: Null until its addition can be answered.}
        state: {enum: [scheduled, starting, in_force, ended], description: It is starting from start_at until guaranteed_from.}
        caller: {type: string}
        index: {type: integer, format: int64}
    RestrictionsAdded:
      type: object
      required: [index, added_count, restrictions, at_risk]
      properties:
        index: {type: integer, format: int64}
        added_count: {type: integer, description: Those that no earlier request had added.}
        restrictions:
          type: array
          items:
            type: object
            required: [restriction_id, guaranteed_from]
            properties:
              restriction_id: {$ref: "#/components/schemas/Id"}
              guaranteed_from: {type: string, format: date-time, description: The time from which batteries are sure to obey it.}
        at_risk: {type: array, items: {$ref: "#/components/schemas/EnergyDeficit"}}
        ignored_columns: {type: array, items: {type: string}}
        warnings: {type: array, items: {type: string}}
    StatementEvent:
      type: object
      required: [event, index, time, period, revision, sha256]
      properties:
        event: {enum: [statement]}
        index: {type: integer, format: int64}
        time: {type: string, format: date-time}
        period: {type: integer, format: int64}
        revision: {type: integer}
        sha256: {$ref: "#/components/schemas/Digest"}
    Region:
      type: object
      required: [region_id, battery_count, available_count, offline_count, slow_link_count, not_delivering_count, clock_skew_count, identity_conflict_count, excluded_count, export_capacity_w, import_capacity_w, required_w, instruction_index, instructed_w, shortfall_w, excess_w, metered_w, released_w, unresponsive_w, reporting_count, delivery]
      properties:
        region_id: {$ref: "#/components/schemas/Id"}
        battery_count: {type: integer}
        available_count: {type: integer}
        offline_count: {type: integer}
        slow_link_count: {type: integer}
        not_delivering_count: {type: integer}
        clock_skew_count: {type: integer}
        identity_conflict_count: {type: integer}
        excluded_count: {type: integer}
        export_capacity_w: {type: integer, format: int64}
        import_capacity_w: {type: integer, format: int64}
        required_w: {type: integer, format: int64, description: "The least power that an instruction must have, because homes that take no setpoint cannot be offset or, with a future start_at, because later bookings depend on what it would replace. Export is positive. It is usually 0."}
        instruction_index: {type: integer, format: int64}
        instructed_w: {type: integer, format: int64}
        shortfall_w: {type: integer, format: int64}
        excess_w: {type: integer, format: int64}
        metered_w: {type: integer, format: int64}
        released_w: {type: integer, format: int64, description: "The part of metered_w that no setpoint asks for, such as what homes draw."}
        unresponsive_w: {type: integer, format: int64, description: "The part of released_w that has not moved since its battery ignored a setpoint, as a stuck inverter does."}
        reporting_count: {type: integer, description: "The batteries that metered_w covers. If it is 0, the region's power is not known."}
        delivery: {$ref: "#/components/schemas/Delivery", description: "The outcomes of the region's latest setpoints, which may have ended. Each battery counts once."}
    Battery:
      type: object
      required: [battery_id, region_id, shard, max_charge_w, max_discharge_w, capacity_wh, hub_id, enrolled_from, availability, excluded, retired]
      properties:
        battery_id: {$ref: "#/components/schemas/Id"}
        region_id: {$ref: "#/components/schemas/Id"}
        next_region_id: {type: [string, "null"], description: "The region from the next period, if the battery is moving."}
        shard: {type: integer}
        max_charge_w: {type: integer}
        max_discharge_w: {type: integer}
        capacity_wh: {type: integer}
        reserve_wh: {type: integer}
        excluded_until: {type: [string, "null"], format: date-time}
        hub_id: {type: string}
        zone_id: {type: string, description: "The network zone, or an empty string."}
        household_id: {type: string, description: "The household once every change has taken effect, or an empty string."}
        enrolled_from: {type: string, format: date-time}
        availability: {enum: [available, offline, slow_link, not_delivering, clock_skew, identity_conflict]}
        excluded: {type: boolean}
        retired: {type: boolean}
    Committed:
      type: object
      required: [index]
      properties:
        index: {type: integer, format: int64}
        effective_period: {type: integer, format: int64}
        warnings: {$ref: "#/components/schemas/Warnings"}
    Warnings:
      type: array
      description: Regions that now cannot deliver a booking, or lack prices for gb-balancing. Absent if there are none.
      items: {type: string}
    MarketImport:
      type: object
      description: Each count is of values, which are one for each region and period.
      required: [index, added_count, changed_count, unchanged_count, refused_count, changed, refused, skipped_unit_count, skipped_units]
      properties:
        index: {type: integer, format: int64}
        added_count: {type: integer}
        changed_count: {type: integer}
        unchanged_count: {type: integer}
        refused_count: {type: integer}
        changed: {type: array, maxItems: 1000, items: {$ref: "#/components/schemas/MarketRange"}}
        refused: {type: array, maxItems: 1000, items: {$ref: "#/components/schemas/MarketRange"}}
        skipped_unit_count: {type: integer}
        skipped_units: {type: array, maxItems: 20, items: {type: string}}
        warnings: {type: array, description: Shows the last row of a CSV file that has no final line end. Otherwise absent., items: {type: string}}
    MarketRange:
      type: object
      required: [from, to]
      properties:
        from: {type: string, format: date-time}
        to: {type: string, format: date-time}
        region_id: {$ref: "#/components/schemas/Id"}
        reason: {enum: [fixed_by_instruction, period_has_begun, newer_revision_exists, unused_by_ruleset]}
        previous: {$ref: "#/components/schemas/MarketPrices"}
        proposed: {$ref: "#/components/schemas/MarketPrices"}
    MarketPrices:
      type: object
      properties:
        offer_price_per_mwh: {type: string}
        bid_price_per_mwh: {type: string}
        pairs: {type: array, items: {$ref: "#/components/schemas/BidOfferPair"}}
        system_price_per_mwh: {type: string}
    BidOfferPair:
      type: object
      required: [pair_id, band_w, offer_price_per_mwh, bid_price_per_mwh]
      properties:
        pair_id: {type: integer, description: Positive above the baseline and negative below it.}
        band_w: {type: integer, format: int64, description: The band's width. The outermost pair of each side has no limit.}
        offer_price_per_mwh: {type: string}
        bid_price_per_mwh: {type: string}
    MarketInputs:
      type: object
      required: [region_id, periods]
      properties:
        region_id: {$ref: "#/components/schemas/Id"}
        periods: {type: array, items: {$ref: "#/components/schemas/MarketPeriod"}}
    MarketPeriod:
      type: object
      required: [period, period_start, algorithm, fixed, baseline]
      properties:
        period: {type: integer, format: int64}
        period_start: {type: string, format: date-time}
        algorithm: {type: string}
        fixed: {type: boolean, description: Whether no import can change these values any more.}
        offer_price_per_mwh: {type: string}
        bid_price_per_mwh: {type: string}
        baseline: {type: array, items: {$ref: "#/components/schemas/BaselineSegment"}}
        pairs: {type: array, items: {$ref: "#/components/schemas/BidOfferPair"}}
        measured_baseline:
          type: object
          description: The baseline of the seconds that no segment covers. It is the one that an instruction would get now. From pay-as-instructed/5 and gb-balancing/4 on, the leader replaces it shortly before each instruction starts.
          required: [power_w, from, to]
          properties:
            power_w: {$ref: "#/components/schemas/Power"}
            from: {type: string, format: date-time}
            to: {type: string, format: date-time}
    BaselineSegment:
      type: object
      required: [start_offset_s, end_offset_s, start_w, end_w]
      properties:
        start_offset_s: {type: integer}
        end_offset_s: {type: integer}
        start_w: {$ref: "#/components/schemas/Power"}
        end_w: {$ref: "#/components/schemas/Power"}
    RulesetChange:
      type: object
      required: [index, effective_period, pending]
      properties:
        index: {type: integer, format: int64}
        effective_period: {type: integer, format: int64}
        pending: {type: array, items: {$ref: "#/components/schemas/JournaledRuleset"}}
        warnings: {$ref: "#/components/schemas/Warnings"}
    Rulesets:
      type: object
      required: [period_s, current_period, rulesets]
      properties:
        period_s: {type: integer}
        current_period: {type: integer, format: int64}
        rulesets: {type: array, items: {$ref: "#/components/schemas/JournaledRuleset"}}
    JournaledRuleset:
      type: object
      required: [effective_period, effective_from, state, sha256, caller, ruleset]
      properties:
        effective_period: {type: integer, format: int64}
        effective_from: {type: string, format: date-time}
        state: {enum: [pending, in_force, ended, replaced]}
        sha256: {$ref: "#/components/schemas/Digest"}
        caller: {type: string}
        ruleset: {$ref: "#/components/schemas/Ruleset"}
    StatementPage:
      type: object
      required: [statements, truncated]
      properties:
        statements: {type: array, items: {$ref: "#/components/schemas/StatementSummary"}}
        truncated: {type: boolean}
        pending_periods:
          type: array
          description: The periods of the requested span for which a published seal yields a revision that is not yet published.
          items: {type: integer, format: int64}
    StatementSummary:
      type: object
      required: [period, revision, seal, sha256, period_start, settlement_date, settlement_period, net_pence, readings_counted, readings_expected, signers]
      properties:
        period: {type: integer, format: int64}
        revision: {type: integer}
        seal: {type: integer, format: int64}
        sha256: {$ref: "#/components/schemas/Digest"}
        period_start: {type: string, format: date-time}
        settlement_date: {type: string}
        settlement_period: {type: integer}
        net_pence: {type: string}
        readings_counted: {type: integer, format: int64}
        readings_expected: {type: integer, format: int64}
        signers: {type: array, items: {type: string}}
        superseded: {type: boolean, description: "Only in a page. True if a later revision replaces this amount."}
    BundleListing:
      type: object
      required: [statement, documents, files]
      properties:
        statement: {$ref: "#/components/schemas/StatementSummary"}
        documents: {type: array, items: {$ref: "#/components/schemas/BundleDocument"}}
        files: {type: array, items: {$ref: "#/components/schemas/BundleFile"}}
    BundleDocument:
      type: object
      required: [path, text]
      properties:
        path: {type: string}
        text: {type: string}
    BundleFile:
      type: object
      required: [path, source, size_bytes, sha256]
      properties:
        path: {type: string}
        source: {type: string}
        size_bytes: {type: integer, format: int64}
        sha256: {$ref: "#/components/schemas/Digest"}
