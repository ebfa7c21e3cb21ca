openapi: 3.1.0
info:
  title: Heliostat
  version: "1"
  description: >
    Every replica serves this API, and passes requests on to the leader. A POST may give its parameters in a JSON
    object as its body, unless that is a file, or the parameter is a notice's job. Answers may gain fields, and the
    manual's monitoring.md describes those that are not listed here.
security: [{token: []}]
paths:
  /v1/status:
    get:
      operationId: getStatus
      summary: The cluster's health, as `heliostat status --json` gives it
      tags: [viewer]
      responses:
        "200": {$ref: "#/components/responses/Status"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/live:
    get:
      operationId: getLive
      summary: The status, with traffic and retarget times
      tags: [viewer]
      responses:
        "200": {$ref: "#/components/responses/Live"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/explain:
    get:
      operationId: explain
      summary: Why a pair has or lacks a circuit
      tags: [viewer]
      parameters:
        - {$ref: "#/components/parameters/src"}
        - {$ref: "#/components/parameters/dst"}
        - {$ref: "#/components/parameters/past"}
      responses:
        "200": {$ref: "#/components/responses/Explanation"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/demand:
    get:
      operationId: getDemand
      summary: The heaviest pairs, or the racks that drop most
      tags: [viewer]
      parameters:
        - {$ref: "#/components/parameters/top"}
        - {$ref: "#/components/parameters/tor"}
        - {$ref: "#/components/parameters/drops"}
        - {$ref: "#/components/parameters/past"}
      responses:
        "200": {$ref: "#/components/responses/Demand"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/reservations:
    get:
      operationId: listReservations
      summary: The reservations that stand, and the last that ended
      tags: [viewer]
      responses:
        "200": {$ref: "#/components/responses/Reservations"}
        default: {$ref: "#/components/responses/Failure"}
    post:
      operationId: reserve
      summary: Sets circuits aside for all of a job's pairs or for none, or renews them
      tags: [reserver]
      parameters:
        - {$ref: "#/components/parameters/job"}
        - {$ref: "#/components/parameters/ttl"}
        - {$ref: "#/components/parameters/priority"}
        - {$ref: "#/components/parameters/dry_run"}
        - {$ref: "#/components/parameters/request_id"}
        - {$ref: "#/components/parameters/timeout"}
      requestBody: {$ref: "#/components/requestBodies/Pairs"}
      responses:
        "200": {$ref: "#/components/responses/Reserved"}
        "202": {$ref: "#/components/responses/Committed"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/reservations/release:
    post:
      operationId: release
      summary: Ends a job's reservation
      tags: [reserver]
      parameters:
        - {$ref: "#/components/parameters/job"}
        - {$ref: "#/components/parameters/request_id"}
        - {$ref: "#/components/parameters/timeout"}
      responses:
        "200": {$ref: "#/components/responses/Outcome"}
        "202": {$ref: "#/components/responses/Committed"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/notices:
    post:
      operationId: sendNotices
      summary: Announces traffic ahead of time
      tags: [scheduler]
      parameters:
        - {$ref: "#/components/parameters/job"}
        - {$ref: "#/components/parameters/start"}
        - {$ref: "#/components/parameters/replace"}
        - {$ref: "#/components/parameters/request_id"}
      requestBody: {$ref: "#/components/requestBodies/Notices"}
      responses:
        "200": {$ref: "#/components/responses/NoticeAnswer"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/notices/withdraw:
    post:
      operationId: withdrawNotices
      summary: Forgets a job's notices
      tags: [scheduler]
      parameters:
        - {$ref: "#/components/parameters/job"}
        - {$ref: "#/components/parameters/request_id"}
      responses:
        "200": {$ref: "#/components/responses/NoticeAnswer"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/notices/ready:
    get:
      operationId: getReadiness
      summary: Whether the circuits for a job's notices are lit
      tags: [scheduler]
      parameters:
        - {$ref: "#/components/parameters/job"}
      responses:
        "200": {$ref: "#/components/responses/NoticeAnswer"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/schedule:
    get:
      operationId: getWiring
      summary: The circuits that are committed, lit and pinned
      tags: [viewer]
      responses:
        "200": {$ref: "#/components/responses/Wiring"}
        default: {$ref: "#/components/responses/Failure"}
    post:
      operationId: applySchedule
      summary: Applies a schedule file
      tags: [operator]
      parameters:
        - {$ref: "#/components/parameters/keep_planning"}
        - {$ref: "#/components/parameters/start"}
        - {$ref: "#/components/parameters/force"}
        - {$ref: "#/components/parameters/dry_run"}
        - {$ref: "#/components/parameters/request_id"}
        - {$ref: "#/components/parameters/timeout"}
      requestBody: {$ref: "#/components/requestBodies/File"}
      responses:
        "200": {$ref: "#/components/responses/Outcome"}
        "202": {$ref: "#/components/responses/Committed"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/rollback:
    post:
      operationId: rollBack
      summary: Brings back the wiring from before a schedule
      tags: [operator]
      parameters:
        - {$ref: "#/components/parameters/before"}
        - {$ref: "#/components/parameters/force"}
        - {$ref: "#/components/parameters/request_id"}
        - {$ref: "#/components/parameters/timeout"}
      responses:
        "200": {$ref: "#/components/responses/Outcome"}
        "202": {$ref: "#/components/responses/Committed"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/pin:
    post:
      operationId: pin
      summary: Lights a circuit, and keeps it
      tags: [operator]
      parameters:
        - {$ref: "#/components/parameters/pin_spine"}
        - {$ref: "#/components/parameters/src"}
        - {$ref: "#/components/parameters/dst"}
        - {$ref: "#/components/parameters/force"}
        - {$ref: "#/components/parameters/dry_run"}
        - {$ref: "#/components/parameters/request_id"}
        - {$ref: "#/components/parameters/timeout"}
      responses:
        "200": {$ref: "#/components/responses/Outcome"}
        "202": {$ref: "#/components/responses/Committed"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/unpin:
    post:
      operationId: unpin
      summary: Lets a pinned circuit go
      tags: [operator]
      parameters:
        - {$ref: "#/components/parameters/pin_spine"}
        - {$ref: "#/components/parameters/src"}
        - {$ref: "#/components/parameters/dst"}
        - {$ref: "#/components/parameters/request_id"}
        - {$ref: "#/components/parameters/timeout"}
      responses:
        "200": {$ref: "#/components/responses/Outcome"}
        "202": {$ref: "#/components/responses/Committed"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/pause:
    post:
      operationId: pause
      summary: Stops automatic planning
      tags: [operator]
      parameters:
        - {$ref: "#/components/parameters/request_id"}
        - {$ref: "#/components/parameters/timeout"}
      responses:
        "200": {$ref: "#/components/responses/Outcome"}
        "202": {$ref: "#/components/responses/Committed"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/resume:
    post:
      operationId: resume
      summary: Starts automatic planning
      tags: [operator]
      parameters:
        - {$ref: "#/components/parameters/request_id"}
        - {$ref: "#/components/parameters/timeout"}
      responses:
        "200": {$ref: "#/components/responses/Outcome"}
        "202": {$ref: "#/components/responses/Committed"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/drain:
    post:
      operationId: drain
      summary: Moves traffic off a spine, ToR, port or device
      tags: [operator]
      parameters:
        - {$ref: "#/components/parameters/spine"}
        - {$ref: "#/components/parameters/tor"}
        - {$ref: "#/components/parameters/last_tor"}
        - {$ref: "#/components/parameters/device"}
        - {$ref: "#/components/parameters/force"}
        - {$ref: "#/components/parameters/dry_run"}
        - {$ref: "#/components/parameters/request_id"}
        - {$ref: "#/components/parameters/timeout"}
      responses:
        "200": {$ref: "#/components/responses/Outcome"}
        "202": {$ref: "#/components/responses/Committed"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/undrain:
    post:
      operationId: undrain
      summary: Brings a drained part back
      tags: [operator]
      parameters:
        - {$ref: "#/components/parameters/spine"}
        - {$ref: "#/components/parameters/tor"}
        - {$ref: "#/components/parameters/last_tor"}
        - {$ref: "#/components/parameters/device"}
        - {$ref: "#/components/parameters/request_id"}
        - {$ref: "#/components/parameters/timeout"}
      responses:
        "200": {$ref: "#/components/responses/Outcome"}
        "202": {$ref: "#/components/responses/Committed"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/fabric:
    post:
      operationId: applyFabric
      summary: Applies the settings of a fabric file
      tags: [operator]
      parameters:
        - {$ref: "#/components/parameters/cancel_growth"}
        - {$ref: "#/components/parameters/request_id"}
        - {$ref: "#/components/parameters/timeout"}
      requestBody: {$ref: "#/components/requestBodies/File"}
      responses:
        "200": {$ref: "#/components/responses/Outcome"}
        "202": {$ref: "#/components/responses/Committed"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/history:
    get:
      operationId: getHistory
      summary: Who has asked for what
      tags: [viewer]
      responses:
        "200": {$ref: "#/components/responses/History"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/credentials:
    get:
      operationId: listCredentials
      summary: The credentials that are accepted
      tags: [viewer]
      responses:
        "200": {$ref: "#/components/responses/Credentials"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/credentials/issue:
    post:
      operationId: issueCredential
      summary: Makes a named credential
      tags: [operator]
      parameters:
        - {$ref: "#/components/parameters/name"}
        - {$ref: "#/components/parameters/kind"}
        - {$ref: "#/components/parameters/max_priority"}
        - {$ref: "#/components/parameters/max_circuits"}
        - {$ref: "#/components/parameters/request_id"}
        - {$ref: "#/components/parameters/timeout"}
      responses:
        "200": {$ref: "#/components/responses/Outcome"}
        "202": {$ref: "#/components/responses/Committed"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/credentials/rotate:
    post:
      operationId: rotateCredential
      summary: Gives a credential a new token
      tags: [operator]
      parameters:
        - {$ref: "#/components/parameters/name"}
        - {$ref: "#/components/parameters/request_id"}
        - {$ref: "#/components/parameters/timeout"}
      responses:
        "200": {$ref: "#/components/responses/Outcome"}
        "202": {$ref: "#/components/responses/Committed"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/credentials/revoke:
    post:
      operationId: revokeCredential
      summary: Revokes a credential, or a process's key
      tags: [operator]
      parameters:
        - {$ref: "#/components/parameters/name"}
        - {$ref: "#/components/parameters/request_id"}
        - {$ref: "#/components/parameters/timeout"}
      responses:
        "200": {$ref: "#/components/responses/Outcome"}
        "202": {$ref: "#/components/responses/Committed"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/backup:
    get:
      operationId: getBackup
      summary: A backup file
      tags: [operator]
      responses:
        "200": {$ref: "#/components/responses/Backup"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/restore:
    post:
      operationId: restore
      summary: Brings back what a backup file holds
      tags: [operator]
      parameters:
        - {$ref: "#/components/parameters/undo_later"}
        - {$ref: "#/components/parameters/other_cluster"}
        - {$ref: "#/components/parameters/old_tokens"}
        - {$ref: "#/components/parameters/force"}
        - {$ref: "#/components/parameters/request_id"}
        - {$ref: "#/components/parameters/timeout"}
      requestBody: {$ref: "#/components/requestBodies/File"}
      responses:
        "200": {$ref: "#/components/responses/Outcome"}
        "202": {$ref: "#/components/responses/Committed"}
        default: {$ref: "#/components/responses/Failure"}
tags:
  - {name: viewer, description: Needs a token that may view}
  - {name: scheduler, description: "Needs a scheduler's, a reserver's or an operator's token"}
  - {name: reserver, description: Needs a reserver's or an operator's token}
  - {name: operator, description: Needs an operator's token}
components:
  securitySchemes:
    token: {type: http, scheme: bearer}
  parameters:
    request_id:
      name: request_id
      in: query
      description: Makes a repeat take effect once only
      schema: {type: integer, minimum: 1, maximum: 9007199254740991}
    timeout:
      name: timeout
      in: query
      description: Seconds to wait
      schema: {type: number, minimum: 0.01, maximum: 86400, default: 30}
    force:
      name: force
      in: query
      description: Makes blocked changes, even if traffic is dropped
      schema: {type: boolean}
    dry_run:
      name: dry_run
      in: query
      description: Changes nothing, and says what would happen
      schema: {type: boolean}
    src:
      name: src
      in: query
      required: true
      description: The sending ToR
      schema: {type: integer, minimum: 0}
    dst:
      name: dst
      in: query
      required: true
      description: The receiving ToR
      schema: {type: integer, minimum: 0}
    pin_spine:
      name: spine
      in: query
      required: true
      description: A demand-aware spine
      schema: {type: integer, minimum: 0}
    spine:
      name: spine
      in: query
      description: A spine
      schema: {type: integer, minimum: 0}
    tor:
      name: tor
      in: query
      description: A ToR
      schema: {type: integer, minimum: 0}
    last_tor:
      name: last_tor
      in: query
      description: The end of a range that begins at tor
      schema: {type: integer, minimum: 0}
    device:
      name: device
      in: query
      description: An optical switch, named by itself
      schema: {type: integer, minimum: 0}
    past:
      name: at
      in: query
      description: A span such as -10m, a date with its zone, or Unix time
      schema: {type: string}
    start:
      name: at
      in: query
      description: The Unix time from which the body's times count
      schema: {type: number, minimum: 0}
    top:
      name: top
      in: query
      description: How many pairs, or racks
      schema: {type: integer, minimum: 1, maximum: 10000, default: 20}
    drops:
      name: drops
      in: query
      description: Lists the racks that dropped most, in place of pairs
      schema: {type: boolean}
    keep_planning:
      name: keep_planning
      in: query
      description: Leaves automatic planning on
      schema: {type: boolean}
    before:
      name: before
      in: query
      description: A number in the history. By default the last schedule
      schema: {type: integer, minimum: 1}
    name:
      name: name
      in: query
      required: true
      description: The credential's name
      schema: {type: string}
    kind:
      name: kind
      in: query
      description: What it may do
      schema: {type: string, enum: [operator, reserver, scheduler, viewer], default: operator}
    max_priority:
      name: max_priority
      in: query
      description: A reserver's highest priority
      schema: {type: integer, minimum: 0, maximum: 1000000}
    max_circuits:
      name: max_circuits
      in: query
      description: The circuits that a reserver's jobs may have in all
      schema: {type: integer, minimum: 0}
    undo_later:
      name: undo_later
      in: query
      description: Goes ahead although the log has later requests
      schema: {type: boolean}
    other_cluster:
      name: other_cluster
      in: query
      description: Takes another cluster's backup, without its credentials
      schema: {type: boolean}
    old_tokens:
      name: old_tokens
      in: query
      description: Takes the tokens of a backup of 0.5.0
      schema: {type: boolean}
    job:
      name: job
      in: query
      required: true
      description: The job's name
      schema: {type: string, pattern: "^[A-Za-z0-9._-]{1,64}$"}
    ttl:
      name: ttl
      in: query
      required: true
      description: Seconds after which it ends by itself
      schema: {type: number, minimum: 0.001, maximum: 31622400}
    priority:
      name: priority
      in: query
      description: It may end reservations of a lower one
      schema: {type: integer, minimum: 0, maximum: 1000000, default: 0}
    cancel_growth:
      name: cancel_growth
      in: query
      description: Withdraws every growth that is still ahead
      schema: {type: boolean}
    replace:
      name: replace
      in: query
      description: Withdraws the job's earlier notices
      schema: {type: boolean}
  requestBodies:
    File:
      required: true
      content:
        application/octet-stream: {schema: {type: string, format: binary}}
    Pairs:
      required: true
      content:
        text/csv: {schema: {type: string}}
        application/json:
          schema:
            type: object
            required: [pairs]
            properties:
              pairs: {type: array, minItems: 1, maxItems: 65536, items: {$ref: "#/components/schemas/Pair"}}
    Notices:
      required: true
      content:
        text/csv: {schema: {type: string}}
        application/json:
          schema:
            type: object
            required: [notices]
            properties:
              notices: {type: array, minItems: 1, items: {$ref: "#/components/schemas/Notice"}}
  responses:
    Outcome:
      description: It is done
      content: {application/json: {schema: {$ref: "#/components/schemas/Outcome"}}}
    Committed:
      description: It is in the log, and the switches do not hold it yet
      content: {application/json: {schema: {$ref: "#/components/schemas/Outcome"}}}
    Reserved:
      description: The job has its circuits, or in a dry run would get them
      content: {application/json: {schema: {$ref: "#/components/schemas/Reserved"}}}
    Failure:
      description: It was refused, was wrong, was replaced, or has an unknown outcome
      content: {application/json: {schema: {$ref: "#/components/schemas/Failure"}}}
    Status:
      description: The answer
      content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}
    Live:
      description: The answer
      content: {application/json: {schema: {$ref: "#/components/schemas/Live"}}}
    Explanation:
      description: The answer
      content: {application/json: {schema: {$ref: "#/components/schemas/Explanation"}}}
    Demand:
      description: The answer
      content: {application/json: {schema: {$ref: "#/components/schemas/Demand"}}}
    Reservations:
      description: The answer
      content: {application/json: {schema: {$ref: "#/components/schemas/Reservations"}}}
    NoticeAnswer:
      description: The answer
      content: {application/json: {schema: {$ref: "#/components/schemas/NoticeAnswer"}}}
    Wiring:
      description: The answer
      content: {application/json: {schema: {$ref: "#/components/schemas/Wiring"}}}
    History:
      description: The answer
      content: {application/json: {schema: {$ref: "#/components/schemas/History"}}}
    Credentials:
      description: The answer
      content: {application/json: {schema: {$ref: "#/components/schemas/Credentials"}}}
    Backup:
      description: The file that /v1/restore takes
      content: {application/octet-stream: {schema: {type: string, format: binary}}}
  schemas:
    Outcome:
      description: A credential's new token comes with it
      type: object
      required: [outcome, text]
      properties:
        outcome: {type: string, enum: [done, committed, not_leader, refused, invalid, unknown, replaced]}
        request_id: {type: integer}
        text: {type: string}
        reason: {$ref: "#/components/schemas/Reason"}
        token: {type: string}
    Reason:
      type: string
      enum: [other, halted, busy, credential, limit, drained, pinned, reserved, schedule_running, no_path, no_port, no_fibre]
    Failure:
      description: It has an error if the request never reached the leader, and otherwise an outcome
      type: object
      properties:
        error: {type: string}
        outcome: {type: string, enum: [done, committed, not_leader, refused, invalid, unknown, replaced]}
        request_id: {type: integer}
        text: {type: string}
        reason: {$ref: "#/components/schemas/Reason"}
    Pair:
      type: object
      required: [src, dst, gbps]
      properties:
        src: {type: integer}
        dst: {type: integer}
        gbps: {type: number}
    PlacedPair:
      allOf: [{$ref: "#/components/schemas/Pair"}]
      type: object
      required: [spines]
      properties:
        spines: {type: array, items: {type: integer}}
    Notice:
      type: object
      required: [start_us, src, dst, bytes]
      properties:
        start_us: {type: integer}
        src: {type: integer}
        dst: {type: integer}
        bytes: {type: integer}
        duration_us: {type: integer}
    Reservation:
      type: object
      required: [job, owner, priority, ttl_s, circuits, dark, ended]
      properties:
        job: {type: string}
        owner: {type: string}
        priority: {type: integer}
        ttl_s: {type: number}
        circuits: {type: integer}
        dark: {type: integer}
        ended: {type: [string, "null"]}
        pairs: {type: array, items: {$ref: "#/components/schemas/PlacedPair"}}
    Reserved:
      allOf: [{$ref: "#/components/schemas/Outcome"}]
      type: object
      required: [reservation]
      properties:
        reservation: {$ref: "#/components/schemas/Reservation"}
        dry_run: {type: boolean}
        displaces: {type: array, items: {$ref: "#/components/schemas/Reservation"}}
    Reservations:
      type: object
      required: [reservations]
      properties:
        reservations: {type: array, items: {$ref: "#/components/schemas/Reservation"}}
    NoticeAnswer:
      type: object
      required: [outcome, job, text]
      properties:
        outcome: {type: string, enum: [done, committed, not_leader, refused, invalid, unknown, replaced]}
        job: {type: string}
        text: {type: string}
        request_id: {type: integer}
        accepted: {type: integer}
        ignored: {type: integer}
        withdrawn: {type: integer}
        replicas: {type: integer}
        state: {type: string, enum: [early, waiting, ready, idle, distrusted, unknown]}
        circuits_lit: {type: integer}
        circuits_wanted: {type: integer}
    Status:
      type: object
      required: [healthy, troubles, trouble_kinds, notes, accepting_schedules, refusal, leader, epoch, cluster_version, planning_paused, tors, missing, missing_machines, replicas, switches, drains, drops]
      properties:
        healthy: {type: boolean}
        troubles: {type: array, items: {type: string}}
        trouble_kinds: {type: array, items: {type: string}}
        notes: {type: array, items: {type: string}}
        accepting_schedules: {type: boolean}
        refusal: {type: string}
        leader: {type: [integer, "null"]}
        epoch: {type: [integer, "null"]}
        cluster_version: {type: [integer, "null"]}
        planning_paused: {type: [boolean, "null"]}
        tors: {type: integer}
        missing: {type: array, items: {type: string}}
        missing_machines: {type: array, items: {type: string}}
        replicas: {type: array, items: {type: object}}
        switches: {type: array, items: {type: object}}
        drains: {type: array, items: {type: object}}
        drops: {type: object}
    Live:
      allOf: [{$ref: "#/components/schemas/Status"}]
      type: object
      required: [at_ms, bytes, retargets]
      properties:
        at_ms: {type: integer}
        bytes: {type: object}
        retargets: {type: object}
    RackDrops:
      type: object
      required: [tor, bytes, gbps, incoming_gbps]
      properties:
        tor: {type: integer}
        bytes: {type: integer}
        gbps: {type: number}
        incoming_gbps: {type: number}
    Drops:
      type: object
      required: [racks, racks_dropping, gbps, window_s, tors, unheard_tors]
      properties:
        racks: {type: array, items: {$ref: "#/components/schemas/RackDrops"}}
        racks_dropping: {type: integer}
        gbps: {type: number}
        window_s: {type: integer}
        tors: {type: integer}
        unheard_tors: {type: integer}
    Explanation:
      allOf: [{$ref: "#/components/schemas/Outcome"}]
      type: object
      required: [gbps, threshold_gbps, circuits_wanted, circuits, drops]
      properties:
        gbps: {type: [number, "null"]}
        threshold_gbps: {type: [number, "null"]}
        circuits_wanted: {type: [integer, "null"]}
        circuits: {type: array, items: {type: object}}
        drops: {oneOf: [{$ref: "#/components/schemas/Drops"}, {type: "null"}]}
    BusyPair:
      allOf: [{$ref: "#/components/schemas/Pair"}]
      type: object
      required: [circuits]
      properties:
        circuits: {type: integer}
    Demand:
      type: object
      required: [drops]
      properties:
        drops: {$ref: "#/components/schemas/Drops"}
        pairs: {type: array, items: {$ref: "#/components/schemas/BusyPair"}}
        sent_gbps: {type: [number, "null"]}
        spread_gbps: {type: [number, "null"]}
        unheard_tors: {type: integer}
        unheard_spines: {type: array, items: {type: integer}}
    Wiring:
      type: object
      required: [spines]
      properties:
        spines: {type: array, items: {type: object}}
    Request:
      type: object
      required: [number, at_ms, by, request, epoch, can_roll_back]
      properties:
        number: {type: integer}
        at_ms: {type: integer}
        by: {type: string}
        request: {type: string}
        epoch: {type: integer}
        can_roll_back: {type: boolean}
    History:
      type: object
      required: [requests]
      properties:
        requests: {type: array, items: {$ref: "#/components/schemas/Request"}}
    Credential:
      type: object
      required: [name, kind, original]
      properties:
        name: {type: string}
        kind: {type: string}
        original: {type: boolean}
        max_priority: {type: integer}
        max_circuits: {type: integer}
    Credentials:
      type: object
      required: [credentials, revoked_processes]
      properties:
        credentials: {type: array, items: {$ref: "#/components/schemas/Credential"}}
        revoked_processes: {type: array, items: {type: string}}
