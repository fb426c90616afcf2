openapi: 3.1.0
info:
  title: hoptrace
  version: v1
  description: The JSON form of the API, generated from the proto files. The streaming methods need a gRPC or Connect client, and are left out.
servers:
  - url: https://{controller}
    variables:
      controller:
        default: "localhost:7443"
security:
  - token: []
components:
  securitySchemes:
    token:
      type: http
      scheme: bearer
  schemas:
    connect-protocol-version:
      type: number
      title: Connect-Protocol-Version
      enum:
        - 1
      description: Define the version of the Connect protocol
      const: 1
    connect-timeout-header:
      type: number
      title: Connect-Timeout-Ms
      description: Define the timeout, in ms
    connect.error:
      type: object
      properties:
        code:
          type: string
          examples:
            - not_found
          enum:
            - canceled
            - unknown
            - invalid_argument
            - deadline_exceeded
            - not_found
            - already_exists
            - permission_denied
            - resource_exhausted
            - failed_precondition
            - aborted
            - out_of_range
            - unimplemented
            - internal
            - unavailable
            - data_loss
            - unauthenticated
          description: The status code, which should be an enum value of [google.rpc.Code][google.rpc.Code].
        message:
          type: string
          description: A developer-facing error message, which should be in English. Any user-facing error message should be localized and sent in the [google.rpc.Status.details][google.rpc.Status.details] field, or localized by the client.
        details:
          type: array
          items:
            $ref: '#/components/schemas/connect.error_details.Any'
          description: A list of messages that carry the error details. There is no limit on the number of messages.
      title: Connect Error
      additionalProperties: true
      description: 'Error type returned by Connect: https://connectrpc.com/docs/go/errors/#http-representation'
    connect.error_details.Any:
      type: object
      properties:
        type:
          type: string
          description: 'A URL that acts as a globally unique identifier for the type of the serialized message. For example: `type.googleapis.com/google.rpc.ErrorInfo`. This is used to determine the schema of the data in the `value` field and is the discriminator for the `debug` field.'
        value:
          type: string
          format: binary
          description: The Protobuf message, serialized as bytes and base64-encoded. The specific message type is identified by the `type` field.
        debug:
          oneOf:
            - type: object
              title: Any
              additionalProperties: true
              description: Detailed error information.
          discriminator:
            propertyName: type
          title: Debug
          description: Deserialized error detail payload. The 'type' field indicates the schema. This field is for easier debugging and should not be relied upon for application logic.
      additionalProperties: true
      description: Contains an arbitrary serialized message along with a @type that describes the type of the serialized message, with an additional debug field for ConnectRPC error details.
    google.protobuf.Duration:
      type: string
      format: duration
      description: |-
        A Duration represents a signed, fixed-length span of time represented
         as a count of seconds and fractions of seconds at nanosecond
         resolution. It is independent of any calendar and concepts like "day"
         or "month". It is related to Timestamp in that the difference between
         two Timestamp values is a Duration and it can be added or subtracted
         from a Timestamp. Range is approximately +-10,000 years.

         # Examples

         Example 1: Compute Duration from two Timestamps in pseudo code.

             Timestamp start = ...;
             Timestamp end = ...;
             Duration duration = ...;

             duration.seconds = end.seconds - start.seconds;
             duration.nanos = end.nanos - start.nanos;

             if (duration.seconds < 0 && duration.nanos > 0) {
               duration.seconds += 1;
               duration.nanos -= 1000000000;
             } else if (duration.seconds > 0 && duration.nanos < 0) {
               duration.seconds -= 1;
               duration.nanos += 1000000000;
             }

         Example 2: Compute Timestamp from Timestamp + Duration in pseudo code.

             Timestamp start = ...;
             Duration duration = ...;
             Timestamp end = ...;

             end.seconds = start.seconds + duration.seconds;
             end.nanos = start.nanos + duration.nanos;

             if (end.nanos < 0) {
               end.seconds -= 1;
               end.nanos += 1000000000;
             } else if (end.nanos >= 1000000000) {
               end.seconds += 1;
               end.nanos -= 1000000000;
             }

         Example 3: Compute Duration from datetime.timedelta in Python.

             td = datetime.timedelta(days=3, minutes=10)
             duration = Duration()
             duration.FromTimedelta(td)

         # JSON Mapping

         In JSON format, the Duration type is encoded as a string rather than an
         object, where the string ends in the suffix "s" (indicating seconds) and
         is preceded by the number of seconds, with nanoseconds expressed as
         fractional seconds. For example, 3 seconds with 0 nanoseconds should be
         encoded in JSON format as "3s", while 3 seconds and 1 nanosecond should
         be expressed in JSON format as "3.000000001s", and 3 seconds and 1
         microsecond should be expressed in JSON format as "3.000001s".
    google.protobuf.Timestamp:
      type: string
      examples:
        - "2023-01-15T01:30:15.01Z"
        - "2024-12-25T12:00:00Z"
      format: date-time
      description: |-
        A Timestamp represents a point in time independent of any time zone or local
         calendar, encoded as a count of seconds and fractions of seconds at
         nanosecond resolution. The count is relative to an epoch at UTC midnight on
         January 1, 1970, in the proleptic Gregorian calendar which extends the
         Gregorian calendar backwards to year one.

         All minutes are 60 seconds long. Leap seconds are "smeared" so that no leap
         second table is needed for interpretation, using a [24-hour linear
         smear](https://developers.google.com/time/smear).

         The range is from 0001-01-01T00:00:00Z to 9999-12-31T23:59:59.999999999Z. By
         restricting to that range, we ensure that we can convert to and from [RFC
         3339](https://www.ietf.org/rfc/rfc3339.txt) date strings.

         # Examples

         Example 1: Compute Timestamp from POSIX `time()`.

             Timestamp timestamp;
             timestamp.set_seconds(time(NULL));
             timestamp.set_nanos(0);

         Example 2: Compute Timestamp from POSIX `gettimeofday()`.

             struct timeval tv;
             gettimeofday(&tv, NULL);

             Timestamp timestamp;
             timestamp.set_seconds(tv.tv_sec);
             timestamp.set_nanos(tv.tv_usec * 1000);

         Example 3: Compute Timestamp from Win32 `GetSystemTimeAsFileTime()`.

             FILETIME ft;
             GetSystemTimeAsFileTime(&ft);
             UINT64 ticks = (((UINT64)ft.dwHighDateTime) << 32) | ft.dwLowDateTime;

             // A Windows tick is 100 nanoseconds. Windows epoch 1601-01-01T00:00:00Z
             // is 11644473600 seconds before Unix epoch 1970-01-01T00:00:00Z.
             Timestamp timestamp;
             timestamp.set_seconds((INT64) ((ticks / 10000000) - 11644473600LL));
             timestamp.set_nanos((INT32) ((ticks % 10000000) * 100));

         Example 4: Compute Timestamp from Java `System.currentTimeMillis()`.

             long millis = System.currentTimeMillis();

             Timestamp timestamp = Timestamp.newBuilder().setSeconds(millis / 1000)
                 .setNanos((int) ((millis % 1000) * 1000000)).build();

         Example 5: Compute Timestamp from Java `Instant.now()`.

             Instant now = Instant.now();

             Timestamp timestamp =
                 Timestamp.newBuilder().setSeconds(now.getEpochSecond())
                     .setNanos(now.getNano()).build();

         Example 6: Compute Timestamp from current time in Python.

             timestamp = Timestamp()
             timestamp.GetCurrentTime()

         # JSON Mapping

         In JSON format, the Timestamp type is encoded as a string in the
         [RFC 3339](https://www.ietf.org/rfc/rfc3339.txt) format. That is, the
         format is "{year}-{month}-{day}T{hour}:{min}:{sec}[.{frac_sec}]Z"
         where {year} is always expressed using four digits while {month}, {day},
         {hour}, {min}, and {sec} are zero-padded to two digits each. The fractional
         seconds, which can go up to 9 digits (i.e. up to 1 nanosecond resolution),
         are optional. The "Z" suffix indicates the timezone ("UTC"); the timezone
         is required. A ProtoJSON serializer should always use UTC (as indicated by
         "Z") when printing the Timestamp type and a ProtoJSON parser should be
         able to accept both UTC and other timezones (as indicated by an offset).

         For example, "2017-01-15T01:30:15.01Z" encodes 15.01 seconds past
         01:30 UTC on January 15, 2017.

         In JavaScript, one can convert a Date object to this format using the
         standard
         [toISOString()](https://developer.mozilla.org/en-US/docs/Web/JavaScript/Reference/Global_Objects/Date/toISOString)
         method. In Python, a standard `datetime.datetime` object can be converted
         to this format using
         [`strftime`](https://docs.python.org/2/library/time.html#time.strftime) with
         the time format spec '%Y-%m-%dT%H:%M:%S.%fZ'. Likewise, in Java, one can use
         the Joda Time's [`ISODateTimeFormat.dateTime()`](
         http://joda-time.sourceforge.net/apidocs/org/joda/time/format/ISODateTimeFormat.html#dateTime()
         ) to obtain a formatter capable of generating timestamps in this format.
    hoptrace.v1.AddressPeriod:
      type: object
      properties:
        peer:
          type: string
          title: peer
        silent_switch_id:
          type: string
          title: silent_switch_id
        holder_switch_id:
          type: string
          title: holder_switch_id
        start:
          type:
            - integer
            - string
          title: start
          format: int64
        end:
          type:
            - integer
            - string
          title: end
          format: int64
        unanswered:
          type: array
          items:
            $ref: '#/components/schemas/hoptrace.v1.Interval'
          title: unanswered
          description: |-
            The times between two answers at the address in which an echo to it had none, oldest first. Any switch may have had the
             address then. An agent of 0.4.0 does not set lists_unanswered.
        lists_unanswered:
          type: boolean
          title: lists_unanswered
      title: AddressPeriod
      additionalProperties: false
      description: |-
        AddressPeriod states that holder_switch_id answered at the address of peer by start, and again after end. In between no other
         switch answered there, and silent_switch_id answered none of the echoes that it was sent.
    hoptrace.v1.ArchiveNodeStatus:
      type: object
      properties:
        name:
          type: string
          title: name
        free_bytes:
          type:
            - integer
            - string
          title: free_bytes
          format: int64
        missing_segment_count:
          type:
            - integer
            - string
          title: missing_segment_count
          format: int64
        unindexed_trace_count:
          type:
            - integer
            - string
          title: unindexed_trace_count
          format: int64
        days_until_full:
          type:
            - number
            - "null"
          title: days_until_full
          format: double
          description: At the recent rate of growth. Absent if the archive does not grow.
        error:
          type: string
          title: error
      title: ArchiveNodeStatus
      additionalProperties: false
      description: ArchiveNodeStatus describes one controller's copy and index of the archive.
    hoptrace.v1.ArchiveStatus:
      type: object
      properties:
        location:
          type: string
          title: location
        trace_count:
          type:
            - integer
            - string
          title: trace_count
          format: int64
        size_bytes:
          type:
            - integer
            - string
          title: size_bytes
          format: int64
        segment_count:
          type:
            - integer
            - string
          title: segment_count
          format: int64
        waiting_trace_count:
          type:
            - integer
            - string
          title: waiting_trace_count
          format: int64
          description: Finished traces that are still in etcd.
        lost_segment_count:
          type:
            - integer
            - string
          title: lost_segment_count
          format: int64
          description: Segments of which no intact copy is known.
        retention:
          title: retention
          $ref: '#/components/schemas/google.protobuf.Duration'
        evidence_retention:
          title: evidence_retention
          $ref: '#/components/schemas/google.protobuf.Duration'
        nodes:
          type: array
          items:
            $ref: '#/components/schemas/hoptrace.v1.ArchiveNodeStatus'
          title: nodes
        unlisted_bytes:
          type:
            - integer
            - string
          title: unlisted_bytes
          format: int64
          description: The size of the segments that size_bytes leaves out, such as those from before a restore, where there are most.
      title: ArchiveStatus
      additionalProperties: false
      description: ArchiveStatus describes the storage of finished traces.
    hoptrace.v1.ArmState:
      type: string
      title: ArmState
      enum:
        - arm_state_unspecified
        - arming
        - armed
        - refused
        - released
        - unreachable
    hoptrace.v1.CPUSupply:
      type: string
      title: CPUSupply
      enum:
        - cpu_sufficient
        - cpu_constrained
        - cpu_starved
      description: CPUSupply is how much CPU time a collector gets when it needs some. It is measured once its event loop has fallen behind.
    hoptrace.v1.CancelTraceRequest:
      type: object
      properties:
        id:
          type: string
          title: id
      title: CancelTraceRequest
      additionalProperties: false
    hoptrace.v1.CancelTraceResponse:
      type: object
      properties:
        trace:
          title: trace
          $ref: '#/components/schemas/hoptrace.v1.Trace'
      title: CancelTraceResponse
      additionalProperties: false
    hoptrace.v1.CauseScope:
      type: string
      title: CauseScope
      enum:
        - cause_scope_unspecified
        - scope_switch
        - scope_link
        - scope_receiver
        - scope_sender
        - scope_rack
        - scope_zone
        - scope_rule
    hoptrace.v1.CauseSymptom:
      type: string
      title: CauseSymptom
      enum:
        - cause_symptom_unspecified
        - symptom_outage
        - symptom_link_loss
        - symptom_hop_loss
    hoptrace.v1.CheckSwitchesRequest:
      type: object
      properties:
        switch_ids:
          type: array
          items:
            type: string
          title: switch_ids
          description: At most 1,000.
        vm:
          type: string
          title: vm
          description: Its switches are those of its NICs, and their routers and gateways.
        page_token:
          type: string
          title: page_token
          description: The next_page_token of the previous response.
      title: CheckSwitchesRequest
      additionalProperties: false
      description: CheckSwitchesRequest selects switch_ids, or the switches of vm, or else all. A caller who is limited to tenants must give vm.
    hoptrace.v1.CheckSwitchesResponse:
      type: object
      properties:
        checks:
          type: array
          items:
            $ref: '#/components/schemas/hoptrace.v1.SwitchCheck'
          title: checks
          description: At most 1,000, in order of their IDs.
        next_page_token:
          type: string
          title: next_page_token
          description: Empty on the last page.
        switch_count:
          type: integer
          title: switch_count
          description: The switches of all pages.
      title: CheckSwitchesResponse
      additionalProperties: false
    hoptrace.v1.ClockSample:
      type: object
      properties:
        request_time:
          type:
            - integer
            - string
          title: request_time
          format: int64
          description: On the collector's clock.
        receive_time:
          type:
            - integer
            - string
          title: receive_time
          format: int64
        reply_time:
          type:
            - integer
            - string
          title: reply_time
          format: int64
        response_time:
          type:
            - integer
            - string
          title: response_time
          format: int64
          description: On the collector's clock.
      title: ClockSample
      additionalProperties: false
      description: |-
        ClockSample relates a hop's clock to the collector's: request_time precedes receive_time, and reply_time
         precedes response_time.
    hoptrace.v1.CollectorStatus:
      type: object
      properties:
        name:
          type: string
          title: name
        address:
          type: string
          title: address
        running_trace_count:
          type:
            - integer
            - string
          title: running_trace_count
          format: int64
        queued_trace_count:
          type:
            - integer
            - string
          title: queued_trace_count
          format: int64
          description: The traces that wait for their start or, while they run, for the budget of a switch; and for how long the first of them has waited.
        queue_age:
          title: queue_age
          $ref: '#/components/schemas/google.protobuf.Duration'
        cpu_supply:
          title: cpu_supply
          $ref: '#/components/schemas/hoptrace.v1.CPUSupply'
        expected_start_wait:
          title: expected_start_wait
          description: For how long a new batch trace would wait for its start, at the recent rate of starts.
          $ref: '#/components/schemas/google.protobuf.Duration'
      title: CollectorStatus
      additionalProperties: false
    hoptrace.v1.CommonCause:
      type: object
      properties:
        scope:
          title: scope
          $ref: '#/components/schemas/hoptrace.v1.CauseScope'
        symptom:
          title: symptom
          $ref: '#/components/schemas/hoptrace.v1.CauseSymptom'
        switch_id:
          type: string
          title: switch_id
          description: With scope_switch, scope_receiver and scope_sender. With scope_link it is the receiver.
        zone:
          type: string
          title: zone
          description: With scope_zone, and with scope_rack if the rack has one.
        rack:
          type: string
          title: rack
      title: CommonCause
      additionalProperties: false
      description: CommonCause is what the members of a group share. It is inferred, never proven, and no verdict depends on it.
    hoptrace.v1.ControllerStatus:
      type: object
      properties:
        name:
          type: string
          title: name
        address:
          type: string
          title: address
        reachable:
          type: boolean
          title: reachable
        leader:
          type: boolean
          title: leader
        learner:
          type: boolean
          title: learner
      title: ControllerStatus
      additionalProperties: false
    hoptrace.v1.CorruptMarks:
      type: object
      properties:
        flow_hash:
          type: integer
          title: flow_hash
          description: flow.Tuple.Hash of the packets; 0 stands for any flow.
        first_time:
          type:
            - integer
            - string
          title: first_time
          format: int64
        last_time:
          type:
            - integer
            - string
          title: last_time
          format: int64
      title: CorruptMarks
      additionalProperties: false
      description: CorruptMarks is a time span in which packets of one flow arrived with a mark that failed its checksum.
    hoptrace.v1.CountBalance:
      type: object
      properties:
        direction:
          title: direction
          $ref: '#/components/schemas/hoptrace.v1.Direction'
        scope:
          title: scope
          $ref: '#/components/schemas/hoptrace.v1.CountScope'
        hop_index:
          type: integer
          title: hop_index
          description: The upstream and the downstream point. They have the same epoch in a hop.
        from_epoch_index:
          type: integer
          title: from_epoch_index
        to_epoch_index:
          type: integer
          title: to_epoch_index
        entered_count:
          type:
            - integer
            - string
          title: entered_count
          format: int64
        missing_count:
          type:
            - integer
            - string
          title: missing_count
          format: int64
          description: A lower bound on those that did not reach the downstream point.
        is_partial:
          type: boolean
          title: is_partial
          description: Some packets between the first mark and the end of marking are not in entered_count, or may be missing unnoticed.
        overdue_count:
          type:
            - integer
            - string
          title: overdue_count
          format: int64
          description: |-
            Further packets that had not reached the downstream point when it was last read. A reading from due_time on, on the
             collector's clock, shows whether they are missing.
        due_time:
          type:
            - integer
            - string
          title: due_time
          format: int64
        uncertain_count:
          type:
            - integer
            - string
          title: uncertain_count
          format: int64
          description: An upper bound on the further packets of entered_count that may be lost unnoticed.
        unaccounted_count:
          type:
            - integer
            - string
          title: unaccounted_count
          format: int64
          description: 'In a hop: packets that entered after the last mark and did not leave as it did. They were dropped, or took a new route.'
        recent_count:
          type:
            - integer
            - string
          title: recent_count
          format: int64
          description: Those of missing_count that went missing so shortly before the last mark that they may only be late.
        anchored_count:
          type:
            - integer
            - string
          title: anchored_count
          format: int64
          description: |-
            With path_scope: the parts of entered_count and uncertain_count from the first mark to the last, if one pair of
             counters covers all of that. Later packets are compared by readings of different times, which are less exact.
        anchored_uncertain_count:
          type:
            - integer
            - string
          title: anchored_uncertain_count
          format: int64
        late_count:
          type:
            - integer
            - string
          title: late_count
          format: int64
          description: Those of recent_count that the last mark may have overtaken.
        covers_all_exits:
          type: boolean
          title: covers_all_exits
          description: 'With hop_scope: a hop counter misses packets, so they did not just take another exit.'
      title: CountBalance
      additionalProperties: false
      description: CountBalance compares the flow counters at two points, between marked packets that both logged.
    hoptrace.v1.CountCoverage:
      type: string
      title: CountCoverage
      enum:
        - counts_absent
        - counts_partial
        - counts_complete
    hoptrace.v1.CountScope:
      type: string
      title: CountScope
      enum:
        - count_scope_unspecified
        - hop_scope
        - link_scope
        - path_scope
        - span_scope
    hoptrace.v1.CounterReading:
      type: object
      properties:
        peer:
          type: string
          title: peer
        sent:
          type: boolean
          title: sent
        armed_since:
          type:
            - integer
            - string
          title: armed_since
          format: int64
        read_time:
          type:
            - integer
            - string
          title: read_time
          format: int64
          description: A sent counter was read at this time. A receive counter includes every packet that had reached the hop by then.
        packet_count:
          type:
            - integer
            - string
          title: packet_count
          format: int64
        counter_id:
          type: integer
          title: counter_id
        is_filtered:
          type: boolean
          title: is_filtered
          description: The counter has a filter, and applies it.
        marked_count:
          type:
            - integer
            - string
            - "null"
          title: marked_count
          format: int64
          description: 'On a sent counter: those of packet_count that had the mark of any trace. A receive counter leaves such packets out.'
        compact_count:
          type:
            - integer
            - string
          title: compact_count
          format: int64
          description: |-
            On a sent counter: those of marked_count that had the compact mark. On a receive counter: the arrivals with the compact mark that
             packet_count leaves out, which are those that a trace had claimed. That mark may be false.
      title: CounterReading
      additionalProperties: false
      description: CounterReading is the value of a flow counter. See Counter.
    hoptrace.v1.CreateTraceRequest:
      type: object
      properties:
        request:
          title: request
          $ref: '#/components/schemas/hoptrace.v1.TraceRequest'
        idempotency_key:
          type: string
          title: idempotency_key
          description: A retry with the same key and request returns the same trace.
        submission_id:
          type:
            - integer
            - string
          title: submission_id
          format: int64
          description: Random and not 0, and the same in all attempts until one is refused. It needs an idempotency_key.
        earlier_attempts:
          title: earlier_attempts
          $ref: '#/components/schemas/hoptrace.v1.EarlierAttempts'
      title: CreateTraceRequest
      additionalProperties: false
    hoptrace.v1.CreateTraceResponse:
      type: object
      properties:
        trace:
          title: trace
          $ref: '#/components/schemas/hoptrace.v1.Trace'
        is_repeated:
          type: boolean
          title: is_repeated
          description: An earlier call with the same idempotency key created the trace.
      title: CreateTraceResponse
      additionalProperties: false
    hoptrace.v1.CreateTraceResult:
      type: object
      properties:
        trace:
          title: trace
          $ref: '#/components/schemas/hoptrace.v1.Trace'
        is_repeated:
          type: boolean
          title: is_repeated
        error:
          title: error
          $ref: '#/components/schemas/hoptrace.v1.RequestError'
      title: CreateTraceResult
      additionalProperties: false
      description: CreateTraceResult has the fields of a CreateTraceResponse, or the error that CreateTrace would have returned.
    hoptrace.v1.CreateTracesRequest:
      type: object
      properties:
        requests:
          type: array
          items:
            $ref: '#/components/schemas/hoptrace.v1.CreateTraceRequest'
          title: requests
      title: CreateTracesRequest
      additionalProperties: false
    hoptrace.v1.CreateTracesResponse:
      type: object
      properties:
        results:
          type: array
          items:
            $ref: '#/components/schemas/hoptrace.v1.CreateTraceResult'
          title: results
          description: One for each request, in their order.
      title: CreateTracesResponse
      additionalProperties: false
    hoptrace.v1.DeliveryBalance:
      type: object
      properties:
        direction:
          title: direction
          $ref: '#/components/schemas/hoptrace.v1.Direction'
        entered_count:
          type:
            - integer
            - string
          title: entered_count
          format: int64
          description: From the first mark until the end of marking.
        unverified_count:
          type:
            - integer
            - string
          title: unverified_count
          format: int64
          description: Those that no flow counter covers, and that the delivery counters do not account for.
        uncounted_switch_id:
          type: string
          title: uncounted_switch_id
          description: A switch that delivered marks without counting the other deliveries.
        has_other_flows:
          type: boolean
          title: has_other_flows
          description: The delivery counters match other packets too, and no hop counters take their place.
      title: DeliveryBalance
      additionalProperties: false
      description: DeliveryBalance compares all packets that the samplers of a direction matched with all that its last hops delivered.
    hoptrace.v1.Destination:
      type: object
      properties:
        direction:
          title: direction
          $ref: '#/components/schemas/hoptrace.v1.Direction'
        addresses:
          type: array
          items:
            type: string
          title: addresses
          description: Their private addresses, and their port names.
        ports:
          type: array
          items:
            type: string
          title: ports
        switch_ids:
          type: array
          items:
            type: string
          title: switch_ids
          description: Their switches when the trace began. The remaining fields are set from format_version 6 on.
        public_addresses:
          type: array
          items:
            type: string
          title: public_addresses
        is_routed:
          type: boolean
          title: is_routed
          description: The NICs are in other networks of the tenant than the source. A VPN may lead to another host with their address.
      title: Destination
      additionalProperties: false
      description: Destination is the NICs to which the inventory assigns the destination of a direction.
    hoptrace.v1.Direction:
      type: string
      title: Direction
      enum:
        - direction_unspecified
        - forward
        - reply
    hoptrace.v1.DirectionResult:
      type: object
      properties:
        direction:
          title: direction
          $ref: '#/components/schemas/hoptrace.v1.Direction'
        outcome:
          title: outcome
          $ref: '#/components/schemas/hoptrace.v1.Outcome'
        cause:
          title: cause
          description: 'Set if outcome is inconclusive: the cause that concerns the most packets.'
          $ref: '#/components/schemas/hoptrace.v1.Uncertainty'
        marked_count:
          type: integer
          title: marked_count
          description: 'Packets known to have been marked: delivered + lost + discovery + the unproven that were seen or counted.'
        delivered_count:
          type: integer
          title: delivered_count
          description: Packets that reached a VM or left the cloud, discovery packets excluded.
        lost_count:
          type: integer
          title: lost_count
        unproven_count:
          type: integer
          title: unproven_count
          description: Packets whose fate is not proven, including granted IDs that may not have been used.
        discovery_count:
          type: integer
          title: discovery_count
          description: |-
            Packets of discovery grants that met an unarmed or restarted hop, or precede sample_restart or follow sample_end, and are not proven lost. They are not part of the sample.
             IDs that left the sample and may never have been used are in packet_groups only.
        excluded_loss_rate:
          type: number
          title: excluded_loss_rate
          format: double
          description: 'With no_loss: independent loss at this rate or more would have shown with 95% probability.'
        loss_sites:
          type: array
          items:
            $ref: '#/components/schemas/hoptrace.v1.LossSite'
          title: loss_sites
          description: Largest first.
        uncertainties:
          type: array
          items:
            $ref: '#/components/schemas/hoptrace.v1.Uncertainty'
          title: uncertainties
          description: Largest first.
        nodes:
          type: array
          items:
            $ref: '#/components/schemas/hoptrace.v1.PathNode'
          title: nodes
          description: The path as a graph, ordered by hop index. A switch that is visited twice has two nodes.
        edges:
          type: array
          items:
            $ref: '#/components/schemas/hoptrace.v1.PathEdge'
          title: edges
        packet_groups:
          type: array
          items:
            $ref: '#/components/schemas/hoptrace.v1.PacketGroup'
          title: packet_groups
        loop_switch_ids:
          type: array
          items:
            type: string
          title: loop_switch_ids
          description: The switches of a forwarding loop, in order, if packets expired in one.
        delivered_sizes:
          title: delivered_sizes
          description: Sizes at the first hop.
          $ref: '#/components/schemas/hoptrace.v1.SizeRange'
        matched_count:
          type:
            - integer
            - string
          title: matched_count
          format: int64
          description: Packets that matched the flow at the first hops, marked or not. The remaining fields are unset in a verdict from evidence of version 2. Times count from the trace's submission.
        flow_counts:
          title: flow_counts
          description: From the first hop to the last.
          $ref: '#/components/schemas/hoptrace.v1.FlowCounts'
        sample_period:
          title: sample_period
          description: From when the sample could begin until marking ended, pauses included.
          $ref: '#/components/schemas/hoptrace.v1.Period'
        sample_limit:
          title: sample_limit
          description: What ended or thinned the sample.
          $ref: '#/components/schemas/hoptrace.v1.SampleLimit'
        competing_trace_count:
          type: integer
          title: competing_trace_count
          description: The most other traces that competed for the flow's packets at one time.
        interruptions:
          type: array
          items:
            $ref: '#/components/schemas/hoptrace.v1.Interruption'
          title: interruptions
          description: Parts of sample_period that the verdict does not cover, and stalls of a first hop. A headline must disclose them.
        timeline:
          type: array
          items:
            $ref: '#/components/schemas/hoptrace.v1.TimelinePeriod'
          title: timeline
          description: Consecutive periods that cover the marked packets, at most 60.
        is_from_outside:
          type: boolean
          title: is_from_outside
          description: Packets were marked only where they enter the cloud, so those that VMs sent were not watched. Set only for the forward direction.
        sample_restart:
          title: sample_restart
          description: Set if the sample began again after this event, which precedes sample_period. The earlier packets count as discovery packets.
          $ref: '#/components/schemas/hoptrace.v1.Interruption'
        sample_end:
          title: sample_end
          description: Set if sample_period ends with this migration. The packets of the new switch count as discovery packets.
          $ref: '#/components/schemas/hoptrace.v1.Interruption'
        keeps_destination_addresses:
          type: boolean
          title: keeps_destination_addresses
          description: The flow's destination is a prefix, and no tuple in the evidence has a translated destination address. Set only for the forward direction.
        can_probe:
          type: boolean
          title: can_probe
          description: Every first hop has reported that it can send probes.
        unmarkable_count:
          type:
            - integer
            - string
          title: unmarkable_count
          format: int64
          description: The part of matched_count that the first hops reported as SamplerStatus.datapath_unmarkable_count.
        covers_only_marked_connections:
          type: boolean
          title: covers_only_marked_connections
          description: |-
            The result is that of the connections with a marked request. A wildcard was translated, so others can have replies that
             no switch attributes to the flow. Set only for the reply direction.
        is_loss_rate_unknown:
          type: boolean
          title: is_loss_rate_unknown
          description: |-
            Some marked packets were lost and others delivered, and the flow counts are not complete. The share of lost marks is no
             estimate of the flow's loss rate: the rate limit passes over packets when they crowd, which is when a queue overflows.
        lost_flows:
          type: array
          items:
            $ref: '#/components/schemas/hoptrace.v1.LostFlow'
          title: lost_flows
          description: 'For a wildcard: up to 20 of its flows that are proven to have lost marked packets, most first.'
        destination:
          title: destination
          description: Where the inventory had the destination when the trace began, without its addresses. Set only beside packets that ended at another port or at an unlisted switch.
          $ref: '#/components/schemas/hoptrace.v1.Destination'
        watched_entries:
          type: array
          items:
            $ref: '#/components/schemas/hoptrace.v1.WatchedEntry'
          title: watched_entries
          description: What the first hops watched, if that is not the traced NIC or nothing matched. Set only for the forward direction.
      title: DirectionResult
      additionalProperties: false
    hoptrace.v1.Directions:
      type: string
      title: Directions
      enum:
        - directions_unspecified
        - both_directions
        - forward_only
    hoptrace.v1.DiscardCount:
      type: object
      properties:
        drop:
          title: drop
          $ref: '#/components/schemas/hoptrace.v1.Drop'
        port:
          type: string
          title: port
          description: As Event.peer of an error.
        packet_count:
          type:
            - integer
            - string
          title: packet_count
          format: int64
      title: DiscardCount
      additionalProperties: false
    hoptrace.v1.Drop:
      type: object
      properties:
        reason:
          title: reason
          $ref: '#/components/schemas/hoptrace.v1.DropReason'
        rule_id:
          type: string
          title: rule_id
          description: 'The rule that refused the packet. Empty with acl_deny and without is_rule_unknown: no allow rule of rule_group matched.'
        rule_group:
          type: string
          title: rule_group
        rule_text:
          type: string
          title: rule_text
        queue:
          title: queue
          description: Set with queue_full.
          $ref: '#/components/schemas/hoptrace.v1.Queue'
        mtu:
          type: integer
          title: mtu
          description: Set with mtu_exceeded.
        is_rule_unknown:
          type: boolean
          title: is_rule_unknown
          description: |-
            With acl_deny: a rule refused the packet, and the hop cannot tell which. rule_id is empty. rule_group and rule_text are
             set only if they are certain.
        rule_name:
          type: string
          title: rule_name
          description: The rule as the tool that manages it names it, with its comment, such as "iptables rule 1 of chain FORWARD in table filter".
        is_default_deny:
          type: boolean
          title: is_default_deny
          description: 'With acl_deny: the packet was refused because no allow rule matched. A rule that is named here refuses all such packets.'
        allow_groups:
          type: string
          title: allow_groups
          description: |-
            With is_default_deny: where an allow rule would apply to the packet, separated by ", ", such as "security group web".
             It has no group that lacks the packet's port.
        detail:
          type: string
          title: detail
          description: |-
            What else the hop knows of the cause, such as "kernel reason UDP_CSUM". With queue_full it is set only for the queue of a
             shaper, and names that, as in "tbf at 10 Mbit/s". It is equal for all packets with one cause.
        tunnel_peer:
          type: string
          title: tunnel_peer
          description: |-
            With no_neighbor: the hop had encapsulated the packet, and the unresolved address is that of the underlay. This is the
             switch for which the packet was bound, or its tunnel address if that is no known peer's.
      title: Drop
      additionalProperties: false
      description: Drop is the cause of a discard, as it stood when the packet was discarded.
    hoptrace.v1.DropGap:
      type: object
      properties:
        start_time:
          title: start_time
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        end_time:
          title: end_time
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        cause:
          title: cause
          $ref: '#/components/schemas/hoptrace.v1.DropGapCause'
      title: DropGap
      additionalProperties: false
    hoptrace.v1.DropGapCause:
      type: string
      title: DropGapCause
      enum:
        - drop_gap_cause_unspecified
        - gap_not_watched
        - gap_port_absent
        - gap_unattributed_drops
        - gap_unreachable
        - gap_unsupported
        - gap_user_space_drops
        - gap_before_tenant
        - gap_unproven_drops
        - gap_port_down
        - gap_missed_drops
      description: DropGapCause says why the counts of a period are unknown, or too low.
    hoptrace.v1.DropHistory:
      type: object
      properties:
        switch_id:
          type: string
          title: switch_id
        port:
          type: string
          title: port
          description: '"<vm>/<nic>", or empty for the whole switch.'
        start_time:
          title: start_time
          description: The requested period, widened to the switch's minutes.
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        end_time:
          title: end_time
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        series:
          type: array
          items:
            $ref: '#/components/schemas/hoptrace.v1.DropSeries'
          title: series
          description: As in DropReport. The minute with index 0 begins at start_time.
        gaps:
          type: array
          items:
            $ref: '#/components/schemas/hoptrace.v1.DropGap'
          title: gaps
          description: In order of their starts. They may overlap. The counts of these periods are unknown, not zero.
      title: DropHistory
      additionalProperties: false
      description: DropHistory has the times of the cluster's clock.
    hoptrace.v1.DropReason:
      type: string
      title: DropReason
      enum:
        - drop_reason_unspecified
        - unknown
        - acl_deny
        - rate_limit
        - spoof_check
        - blackhole_route
        - nat_no_session
        - no_route
        - no_neighbor
        - ttl_expired
        - mtu_exceeded
        - malformed
        - tunnel_error
        - nat_exhausted
        - lb_no_backend
        - port_down
        - queue_full
        - netfilter
        - connection_table_full
        - connection_tracking
        - bad_checksum
        - bad_tunnel_checksum
        - reverse_path
        - invalid_source
        - forwarding_database
        - port_not_forwarding
        - other_mac_address
        - unknown_tunnel_source
        - taken_by_host
        - tc_filter
        - ipsec_policy
    hoptrace.v1.DropSeries:
      type: object
      properties:
        from_port:
          type: string
          title: from_port
          description: |-
            The port from which the packets came, and the one for which they were bound. Each is empty for a tunnel, and if the switch
             does not know it.
        to_port:
          type: string
          title: to_port
        drop:
          title: drop
          description: It has no rule_text, rule_name, allow_groups or mtu. It is absent in the sum of the series that a reply omits.
          $ref: '#/components/schemas/hoptrace.v1.Drop'
        is_overflow:
          type: boolean
          title: is_overflow
          description: The switch could not keep these packets' ports and rule, because a table was full. The reason may be unspecified too.
        example_flow:
          title: example_flow
          description: The flow of a packet in the series' last minute, which may be after the requested period. It may be absent.
          $ref: '#/components/schemas/hoptrace.v1.Flow'
        minute_indexes:
          type: array
          items:
            type: integer
          title: minute_indexes
          description: The minutes with drops in ascending order, counted from the first of the reply, and the packets in each.
        packet_counts:
          type: array
          items:
            type:
              - integer
              - string
            format: int64
          title: packet_counts
      title: DropSeries
      additionalProperties: false
      description: DropSeries counts the packets with the same ports and cause.
    hoptrace.v1.EarlierAttempts:
      type: string
      title: EarlierAttempts
      enum:
        - earlier_attempts_unspecified
        - none_accepted
        - some_unanswered
      description: |-
        EarlierAttempts is what a client knows of its earlier requests with the same idempotency key. It decides what a
         controller does before it refuses the request.
    hoptrace.v1.EndCause:
      type: string
      title: EndCause
      enum:
        - end_cause_unspecified
        - sample_complete
        - total_loss
        - deadline_reached
        - cancel_requested
        - restored_from_backup
        - lasting_loss
        - path_unobservable
        - awaited_loss
        - write_refused
        - link_loss
    hoptrace.v1.EpochEvidence:
      type: object
      properties:
        switch_id:
          type: string
          title: switch_id
        epoch:
          type:
            - integer
            - string
          title: epoch
          format: int64
        confirmed:
          type: boolean
          title: confirmed
          description: The agent confirmed that the rule was live. Without it, armed_since is unset.
        armed_since:
          type:
            - integer
            - string
          title: armed_since
          format: int64
        unarmed_since:
          type:
            - integer
            - string
          title: unarmed_since
          format: int64
        clock_samples:
          type: array
          items:
            $ref: '#/components/schemas/hoptrace.v1.ClockSample'
          title: clock_samples
        watermark:
          title: watermark
          description: The latest watermark for which the collector held every record or its gap.
          $ref: '#/components/schemas/hoptrace.v1.Watermark'
        gaps:
          type: array
          items:
            $ref: '#/components/schemas/hoptrace.v1.Gap'
          title: gaps
        sequences:
          type: array
          items:
            $ref: '#/components/schemas/hoptrace.v1.Range'
          title: sequences
          description: The sequence numbers of the records that this evidence was made from.
        counter_readings:
          type: array
          items:
            $ref: '#/components/schemas/hoptrace.v1.CounterReading'
          title: counter_readings
          description: 'Only in format_version 2: the counter readings of all watermarks, oldest first.'
        first_record_time:
          type:
            - integer
            - string
            - "null"
          title: first_record_time
          format: int64
          description: The time of the earliest record or gap.
        agent_start_time:
          type:
            - integer
            - string
          title: agent_start_time
          format: int64
          description: When the agent of this epoch started.
        datapath_uptime:
          type:
            - integer
            - string
          title: datapath_uptime
          format: int64
          description: As in HopStatus.
        has_loss_sign:
          type: boolean
          title: has_loss_sign
          description: A status had suspects_loss or a delivery_gap_count.
        is_complete:
          type: boolean
          title: is_complete
          description: The epoch has ended, and this evidence was made from every record that it made.
        unarmed_until:
          type:
            - integer
            - string
            - "null"
          title: unarmed_until
          format: int64
          description: 'Set without confirmed: the hop was not armed at any time from unarmed_since to this one.'
        misses_first_record:
          type: boolean
          title: misses_first_record
          description: 'Only in format_version 2: records are held, but neither the first nor its gap.'
        corrupt_marks_since:
          type:
            - integer
            - string
            - "null"
          title: corrupt_marks_since
          format: int64
          description: The watermark's corrupt_marks is complete from this time on.
        omitted_sequences:
          type: array
          items:
            $ref: '#/components/schemas/hoptrace.v1.Range'
          title: omitted_sequences
          description: |-
            From format_version 6 on: the other records that the collector held, such as those of other traces' packets with the compact mark.
             With sequences and gaps, they must cover the watermark's record_count.
      title: EpochEvidence
      additionalProperties: false
      description: EpochEvidence is what one hop reported in one epoch.
    hoptrace.v1.Event:
      type: object
      properties:
        kind:
          title: kind
          $ref: '#/components/schemas/hoptrace.v1.EventKind'
        hop_index:
          type: integer
          title: hop_index
          description: The number of hops that the packet had passed before this one; 0 at the first hop.
        link:
          title: link
          description: Unset for an error.
          $ref: '#/components/schemas/hoptrace.v1.Link'
        peer:
          type: string
          title: peer
          description: |-
            The previous or next switch ID for a tunnel, the port name otherwise. An error may have the port for which the
             discarded copy was bound.
        mark_missing:
          type: boolean
          title: mark_missing
          description: Set on a leave to a tunnel when the bytes that were sent held no valid mark for this packet.
        drop:
          title: drop
          $ref: '#/components/schemas/hoptrace.v1.Drop'
        fragment_offset:
          type: integer
          title: fragment_offset
          description: The range of the original IP payload that the record covers. A fragment_length of 0 extends to its end.
        fragment_length:
          type: integer
          title: fragment_length
        receive_delayed:
          type: boolean
          title: receive_delayed
          description: Set on an arrive that waited in the hop's own receive queue, so that its time is later than the link's delivery.
        receive_delay_exponent:
          type: integer
          title: receive_delay_exponent
          description: 'With receive_delayed: the wait was shorter than 2 to this power, in milliseconds. 0 means that it is unknown.'
        is_flooded:
          type: boolean
          title: is_flooded
          description: Set on a leave to a tunnel or an external port if the switch knew no port for the packet's unicast destination, and flooded it.
        is_routed:
          type: boolean
          title: is_routed
          description: Set on a leave to a tunnel if the switch knows that it was no such flood. With neither field it cannot tell.
        is_addressed:
          type: boolean
          title: is_addressed
          description: |-
            Set on an arrive from a tunnel if the frame's destination is the switch itself, or known to be behind its external port.
             A flood that arrives with it has reached its next hop.
        has_compact_mark:
          type: boolean
          title: has_compact_mark
          description: |-
            Set on a leave to a tunnel with the compact mark. An agent sets mark_missing too, so that a collector which does not know
             this field names no link. Evidence has only this field.
        hop_limit:
          type: integer
          title: hop_limit
          description: |-
            On an arrive or a leave with the compact mark: the TTL or hop limit of the tenant's packet on the link, or 0 if it is unknown.
             It tells the turns of a loop apart. Evidence omits it.
        concurrent_count:
          type: integer
          title: concurrent_count
          description: |-
            On a leave: the packets of the connection that entered the hop while this one was in it, and may so have overtaken it. A datapath
             that forwards one connection on several processors sets it on the first leave that each flow counter counts.
        addressed_switch_id:
          type: string
          title: addressed_switch_id
          description: 'Set by collectors on a leave: the hop logged this switch as the peer, and an AddressPeriod shows that peer had its address.'
        outer_header:
          title: outer_header
          description: Set on a leave to a tunnel, if the switch knows it. Evidence has it in link_headers instead.
          $ref: '#/components/schemas/hoptrace.v1.OuterHeader'
        is_unread:
          type: boolean
          title: is_unread
          description: Set on a leave to a VM's port whose guest has read no packet for over 1 s, although earlier ones wait for it.
        is_outer_fragment:
          type: boolean
          title: is_outer_fragment
          description: Set on an arrive from a tunnel if only the first fragment of the tunnel packet is known to have arrived.
        sibling_count:
          type: integer
          title: sibling_count
          description: |-
            On a leave with the compact mark: the other segments of the packet's buffer, whose outer TTL was changed with its own. Their
             loss does not show that the link loses unmarked packets.
      title: Event
      additionalProperties: false
      description: Event is the part of a record that many packets of a trace share.
    hoptrace.v1.EventKind:
      type: string
      title: EventKind
      enum:
        - event_kind_unspecified
        - arrive
        - leave
        - error
    hoptrace.v1.Evidence:
      type: object
      properties:
        format_version:
          type: integer
          title: format_version
          description: The version of the verdict rules that apply to this evidence.
        tag:
          type:
            - integer
            - string
          title: tag
          format: int64
        packet_cap:
          type: integer
          title: packet_cap
        transit_bound:
          type:
            - integer
            - string
          title: transit_bound
          format: int64
        clock_error_ppm:
          type: integer
          title: clock_error_ppm
          description: The bound on the rate error between two monotonic clocks, in parts per million.
        end_cause:
          title: end_cause
          $ref: '#/components/schemas/hoptrace.v1.EndCause'
        probe:
          type: boolean
          title: probe
        trace_replies:
          type: boolean
          title: trace_replies
        origins:
          type: array
          items:
            $ref: '#/components/schemas/hoptrace.v1.Origin'
          title: origins
        grants:
          type: array
          items:
            $ref: '#/components/schemas/hoptrace.v1.Grant'
          title: grants
        hops:
          type: array
          items:
            $ref: '#/components/schemas/hoptrace.v1.HopEvidence'
          title: hops
        epochs:
          type: array
          items:
            $ref: '#/components/schemas/hoptrace.v1.EpochEvidence'
          title: epochs
        events:
          type: array
          items:
            $ref: '#/components/schemas/hoptrace.v1.Event'
          title: events
        flows:
          type: array
          items:
            $ref: '#/components/schemas/hoptrace.v1.NetworkFlow'
          title: flows
        trails:
          type: array
          items:
            $ref: '#/components/schemas/hoptrace.v1.Trail'
          title: trails
        slow_links:
          type: array
          items:
            $ref: '#/components/schemas/hoptrace.v1.SlowLink'
          title: slow_links
          description: Links on which a packet provably took longer than transit_bound.
        driver_id:
          type:
            - integer
            - string
          title: driver_id
          format: int64
          description: Identifies the collector's clock, as in Subscribe. The remaining fields are unset in format_version 2.
        submit_time:
          type:
            - integer
            - string
          title: submit_time
          format: int64
          description: When the trace was submitted, on the collector's clock. It dates the verdict's periods, and no proof uses it.
        tracer_outages:
          type: array
          items:
            $ref: '#/components/schemas/hoptrace.v1.Interval'
          title: tracer_outages
          description: 'On the collector''s clock: periods in which this collector, or the store, did not serve the trace.'
        max_link_latency:
          type:
            - integer
            - string
          title: max_link_latency
          format: int64
          description: The longest time that a packet provably took from a leave to the next arrive, with its wait in the receiver.
        balances:
          type: array
          items:
            $ref: '#/components/schemas/hoptrace.v1.CountBalance'
          title: balances
        mark_periods:
          type: array
          items:
            $ref: '#/components/schemas/hoptrace.v1.MarkPeriod'
          title: mark_periods
        window:
          type:
            - integer
            - string
          title: window
          format: int64
          description: The trace's window, and its limit on the rate of marks.
        marks_per_second:
          type: number
          title: marks_per_second
          format: double
        close_time:
          type:
            - integer
            - string
          title: close_time
          format: int64
          description: When this evidence was closed, on the collector's clock.
        unreported_mark_gaps:
          type: array
          items:
            type:
              - integer
              - string
            format: int64
          title: unreported_mark_gaps
          description: 'For each origin: the longest time between two consecutive marks of one epoch that no watermark of that epoch follows.'
        reply_coverage:
          title: reply_coverage
          description: Set from format_version 4 on, with trace_replies.
          $ref: '#/components/schemas/hoptrace.v1.ReplyCoverage'
        probe_congested_switch_ids:
          type: array
          items:
            type: string
          title: probe_congested_switch_ids
          description: 'With probe: the switches whose queues dropped probes, and may have overflowed only because of probes.'
        bypassed_origin_indexes:
          type: array
          items:
            type: integer
          title: bypassed_origin_indexes
          description: 'With probe: the origins at which no packet of the connection entered, while some did at another.'
        has_resumed_marking:
          type: boolean
          title: has_resumed_marking
          description: Marking was stopped for a proven loss, and resumed when that proof was withdrawn.
        destinations:
          type: array
          items:
            $ref: '#/components/schemas/hoptrace.v1.Destination'
          title: destinations
          description: As in TracePlan.
        sole_gateway_id:
          type: string
          title: sole_gateway_id
        has_unverified_ports:
          type: boolean
          title: has_unverified_ports
          description: A leave has is_at_other_port only because the inventory has not answered whether the port has its destination address. The remaining fields are set from format_version 5 on.
        waits_for_loss:
          type: boolean
          title: waits_for_loss
          description: As in TracePlan.
        wildcard_coverages:
          type: array
          items:
            $ref: '#/components/schemas/hoptrace.v1.WildcardCoverage'
          title: wildcard_coverages
          description: 'If the marks of a wildcard are sparse: one for each direction whose counters leave something open.'
        delivery_balances:
          type: array
          items:
            $ref: '#/components/schemas/hoptrace.v1.DeliveryBalance'
          title: delivery_balances
          description: 'From format_version 6 on: one for each direction of a wildcard that has packets on connections without a mark.'
        margin_pauses:
          type: array
          items:
            $ref: '#/components/schemas/hoptrace.v1.MarginPause'
          title: margin_pauses
          description: The pauses in which marking waited for packets that had vanished on a link, and after which it went on.
        unmarked_losses:
          type: array
          items:
            $ref: '#/components/schemas/hoptrace.v1.UnmarkedLoss'
          title: unmarked_losses
          description: Set only if every marked packet was delivered, for hops and links whose counts miss packets.
        marked_flows:
          type: array
          items:
            $ref: '#/components/schemas/hoptrace.v1.MarkedFlow'
          title: marked_flows
          description: 'For a wildcard: its flows that have most packets without a delivery, at most 20.'
        link_headers:
          type: array
          items:
            $ref: '#/components/schemas/hoptrace.v1.LinkHeaders'
          title: link_headers
          description: Only for the links on which packets vanished.
        unlisted_switch_ids:
          type: array
          items:
            type: string
          title: unlisted_switch_ids
          description: 'From format_version 6 on, with a Destination: the switches at which packets ended or to which they were last sent, and that the inventory does not list for the flow.'
        sent_tunnels:
          type: array
          items:
            $ref: '#/components/schemas/hoptrace.v1.SentTunnel'
          title: sent_tunnels
          description: 'From format_version 6 on: each way in which packets that vanished on a link were sent.'
      title: Evidence
      additionalProperties: false
      description: |-
        Evidence is the input of the verdict function. Times are nanoseconds on the monotonic clock of the hop that
         they belong to, unless a comment names the collector's clock.
    hoptrace.v1.ExportInventoryRequest:
      type: object
      title: ExportInventoryRequest
      additionalProperties: false
    hoptrace.v1.ExportInventoryResponse:
      type: object
      properties:
        entries:
          title: entries
          $ref: '#/components/schemas/hoptrace.v1.InventoryEntries'
      title: ExportInventoryResponse
      additionalProperties: false
    hoptrace.v1.Fate:
      type: string
      title: Fate
      enum:
        - fate_unspecified
        - delivered
        - lost
        - unproven
        - discovery
    hoptrace.v1.FingerprintAnswer:
      type: object
      properties:
        query_id:
          type:
            - integer
            - string
          title: query_id
          format: int64
        packet_count:
          type:
            - integer
            - string
          title: packet_count
          format: int64
          description: The packets that are dated from start to end. It is never too high, so it is a lower bound even if the ring is incomplete.
        late_count:
          type:
            - integer
            - string
          title: late_count
          format: int64
          description: |-
            The packets that are dated after end, and may have been inside the hop by then: those up to the finish of the trace's first
             watermark with a time of end or later. A watermark at end keeps it small. Add it to packet_count for an upper bound.
        complete_since:
          type:
            - integer
            - string
            - "null"
          title: complete_since
          format: int64
          description: |-
            The ring lacks no packet from this time until that finish. The counts are an upper bound only if it is present and not after
             start. Otherwise the ring began later, was overwritten, or missed packets, and a count of 0 proves nothing.
        fingerprints:
          type: array
          items:
            type: integer
          title: fingerprints
          description: |-
            With FingerprintQuery.lists_fingerprints: those of up to 32,768 packets with the query's tuple that the ring has from
             start to end.
        matched_count:
          type:
            - integer
            - "null"
          title: matched_count
          description: |-
            With FingerprintQuery.matched_fingerprints: how many of them can be paired, one for one, with the packets of packet_count
             and late_count, which are not set, or with arrivals that had the compact mark. Absent without a ring.
      title: FingerprintAnswer
      additionalProperties: false
      description: FingerprintAnswer counts the packets of a FingerprintQuery. Each answer is true by itself.
    hoptrace.v1.FingerprintMatch:
      type: object
      properties:
        switch_id:
          type: string
          title: switch_id
        epoch:
          type:
            - integer
            - string
          title: epoch
          format: int64
        packet_count:
          type:
            - integer
            - string
          title: packet_count
          format: int64
      title: FingerprintMatch
      additionalProperties: false
      description: FingerprintMatch is an upper bound on the listed packets of an UnmarkedLoss that reached a switch.
    hoptrace.v1.Flow:
      type: object
      properties:
        protocol:
          type: string
          title: protocol
          description: |-
            Lower-case name ("tcp", "udp", "icmp", "icmpv6", "sctp") or a decimal protocol number. A selector may have "any".
             With a destination prefix of length 0, that leaves out multicast, broadcast and IPv6 link-local destinations.
        source_address:
          type: string
          title: source_address
        source_port:
          type:
            - integer
            - "null"
          title: source_port
        destination_address:
          type: string
          title: destination_address
        destination_port:
          type:
            - integer
            - "null"
          title: destination_port
      title: Flow
      additionalProperties: false
      description: Flow is a five-tuple. In a selector an address may be a prefix, and an absent port matches any port.
    hoptrace.v1.FlowCounts:
      type: object
      properties:
        coverage:
          title: coverage
          $ref: '#/components/schemas/hoptrace.v1.CountCoverage'
        entered_count:
          type:
            - integer
            - string
          title: entered_count
          format: int64
        missing_count:
          type:
            - integer
            - string
          title: missing_count
          format: int64
          description: A lower bound on those of entered_count that did not come out.
        lost_or_late_count:
          type:
            - integer
            - string
          title: lost_or_late_count
          format: int64
          description: Further packets that had not come out with the last mark, and that it may only have overtaken.
      title: FlowCounts
      additionalProperties: false
      description: |-
        FlowCounts compares the flow counters at the two ends of a hop, a link or a path. They count all packets of the flow,
         marked or not.
    hoptrace.v1.FlowReading:
      type: object
      properties:
        sequence:
          type: integer
          title: sequence
          description: The sequence number of a record of this epoch that carries a value of the counter. It identifies the counter.
        packet_count:
          type:
            - integer
            - string
          title: packet_count
          format: int64
        discards:
          type: array
          items:
            $ref: '#/components/schemas/hoptrace.v1.DiscardCount'
          title: discards
          description: |-
            The packets with the counter's tuple that the hop has discarded since that record, wherever they came from. At most 4 causes
             are counted. If the datapath keeps the flow counters, only a counter of leaves has any: the drops of its queue.
      title: FlowReading
      additionalProperties: false
      description: FlowReading is the value of a flow counter. See RecordBatch.flow_counts.
    hoptrace.v1.Gap:
      type: object
      properties:
        first_sequence:
          type: integer
          title: first_sequence
        record_count:
          type: integer
          title: record_count
        first_time:
          type:
            - integer
            - string
          title: first_time
          format: int64
        last_time:
          type:
            - integer
            - string
          title: last_time
          format: int64
        preceding_watermark_time:
          type:
            - integer
            - string
            - "null"
          title: preceding_watermark_time
          format: int64
          description: 'Set by collectors: the time of the latest watermark whose records all precede the gap.'
        lacks_only_outcomes:
          type: boolean
          title: lacks_only_outcomes
          description: The gap stands only for leaves and errors of packets whose arrives are recorded. It hides no arrival.
        is_unobserved:
          type: boolean
          title: is_unobserved
          description: The datapath did not observe the packets. No overload has caused the gap.
        has_replayed_records:
          type: boolean
          title: has_replayed_records
          description: The gap includes records that a Claim has replayed. Their packets may precede any earlier watermark.
      title: Gap
      additionalProperties: false
      description: |-
        Gap declares records that were numbered and then discarded. A later Gap with the same
         first_sequence and a larger record_count replaces an earlier one.
    hoptrace.v1.GetStatusRequest:
      type: object
      title: GetStatusRequest
      additionalProperties: false
    hoptrace.v1.GetStatusResponse:
      type: object
      properties:
        version:
          type: string
          title: version
        controllers:
          type: array
          items:
            $ref: '#/components/schemas/hoptrace.v1.ControllerStatus'
          title: controllers
        collectors:
          type: array
          items:
            $ref: '#/components/schemas/hoptrace.v1.CollectorStatus'
          title: collectors
        running_trace_count:
          type:
            - integer
            - string
          title: running_trace_count
          format: int64
        switch_count:
          type:
            - integer
            - string
          title: switch_count
          format: int64
        vm_count:
          type:
            - integer
            - string
          title: vm_count
          format: int64
        store_size_bytes:
          type:
            - integer
            - string
          title: store_size_bytes
          format: int64
        store_quota_bytes:
          type:
            - integer
            - string
          title: store_quota_bytes
          format: int64
        caller_name:
          type: string
          title: caller_name
        caller_role:
          type: string
          title: caller_role
        archive:
          title: archive
          $ref: '#/components/schemas/hoptrace.v1.ArchiveStatus'
        unreachable_switches:
          type: array
          items:
            $ref: '#/components/schemas/hoptrace.v1.UnreachableSwitch'
          title: unreachable_switches
          description: As in ListIncidentsResponse.
        overdue_trace_count:
          type:
            - integer
            - string
          title: overdue_trace_count
          format: int64
          description: Traces that have no verdict a minute after their deadline.
        are_collectors_unknown:
          type: boolean
          title: are_collectors_unknown
          description: The store has not accepted the controller's latest heartbeat, as when it is over its quota. collectors may be out of date.
        history_id:
          type: string
          title: history_id
          description: Opaque. It changes with each restore and each vouch, which can undo acknowledged writes.
      title: GetStatusResponse
      additionalProperties: false
    hoptrace.v1.GetTraceRequest:
      type: object
      properties:
        id:
          type: string
          title: id
        wait:
          title: wait
          description: The call returns when the trace has a verdict, or after this long.
          $ref: '#/components/schemas/google.protobuf.Duration'
        include_evidence:
          type: boolean
          title: include_evidence
      title: GetTraceRequest
      additionalProperties: false
    hoptrace.v1.GetTraceResponse:
      type: object
      properties:
        trace:
          title: trace
          $ref: '#/components/schemas/hoptrace.v1.Trace'
      title: GetTraceResponse
      additionalProperties: false
    hoptrace.v1.GetVMRequest:
      type: object
      properties:
        vm:
          type: string
          title: vm
      title: GetVMRequest
      additionalProperties: false
    hoptrace.v1.GetVMResponse:
      type: object
      properties:
        nics:
          type: array
          items:
            $ref: '#/components/schemas/hoptrace.v1.NIC'
          title: nics
        tenant:
          type: string
          title: tenant
          description: Empty unless the networks of all NICs have the same tenant.
        tenants_by_network_id:
          type: object
          title: tenants_by_network_id
          additionalProperties:
            type: string
            title: value
          description: The tenant of each NIC's network. A network that has left the inventory has none.
        network_gateway_ids:
          type: array
          items:
            type: string
          title: network_gateway_ids
          description: The gateway_ids of the NICs' networks.
      title: GetVMResponse
      additionalProperties: false
    hoptrace.v1.GetVMResponse.TenantsByNetworkIdEntry:
      type: object
      properties:
        key:
          type: string
          title: key
        value:
          type: string
          title: value
      title: TenantsByNetworkIdEntry
      additionalProperties: false
    hoptrace.v1.Grant:
      type: object
      properties:
        origin_index:
          type: integer
          title: origin_index
        epoch:
          type:
            - integer
            - string
          title: epoch
          format: int64
        packet_ids:
          title: packet_ids
          $ref: '#/components/schemas/hoptrace.v1.Range'
        is_discovery:
          type: boolean
          title: is_discovery
          description: |-
            The IDs are for discovery packets, the only ones that may be left out of the sample. Unless is_provisional is set,
             they search for the hops that need arming.
        is_provisional:
          type: boolean
          title: is_provisional
          description: |-
            Set only with is_discovery. The packets begin the sample, and leave it only if a restart or a late rule has left
             them unproven and later packets replace them.
      title: Grant
      additionalProperties: false
      description: |-
        Grant is a range of packet IDs, bound to one origin in one epoch of its switch. The ranges of a trace are disjoint and
         lie below its cap. A later state may append grants, and may lower the count of one whose last IDs are proven unused.
    hoptrace.v1.HopEvidence:
      type: object
      properties:
        switch_id:
          type: string
          title: switch_id
        state:
          title: state
          $ref: '#/components/schemas/hoptrace.v1.ArmState'
        error:
          type: string
          title: error
        current_epoch:
          type:
            - integer
            - string
          title: current_epoch
          format: int64
          description: The epoch of the hop's latest status.
        unreachable_duration:
          type:
            - integer
            - string
          title: unreachable_duration
          format: int64
          description: 'With the state unreachable: for how long, in nanoseconds.'
        counter_error:
          type: string
          title: counter_error
        samplers:
          type: array
          items:
            $ref: '#/components/schemas/hoptrace.v1.SamplerStatus'
          title: samplers
          description: The samplers in the hop's latest status.
        is_hint:
          type: boolean
          title: is_hint
          description: The inventory named the switch, and no packet is known to have been sent to it.
        idle_until:
          type:
            - integer
            - string
            - "null"
          title: idle_until
          format: int64
          description: 'On a hint: a time on the collector''s clock by which it had logged no packet of the trace in its current epoch.'
        failover_group_mask:
          type: integer
          title: failover_group_mask
          description: Bit i is set if the switch is in TracePlan.failover_groups[i].
        is_collector_failure:
          type: boolean
          title: is_collector_failure
          description: 'With the state unreachable: error is the collector''s own, such as a lack of file descriptors, and says nothing of the switch.'
        may_discard_probes:
          type: boolean
          title: may_discard_probes
          description: 'In a trace with probes: the hop''s latest status lacks accepts_probe_protocol.'
        is_reception_unknown:
          type: boolean
          title: is_reception_unknown
          description: The hop's latest status lacks states_reception.
      title: HopEvidence
      additionalProperties: false
      description: HopEvidence is the latest state of a switch that the collector subscribed to.
    hoptrace.v1.HopReading:
      type: object
      properties:
        sampler_id:
          type:
            - integer
            - string
            - "null"
          title: sampler_id
          format: int64
          description: Set if the packets entered at the port of that sampler. counter_id then tells apart its selectors.
        peer:
          type: string
          title: peer
          description: Otherwise these are those of the Counter.
        counter_id:
          type: integer
          title: counter_id
        entered_count:
          type:
            - integer
            - string
          title: entered_count
          format: int64
          description: The packets that had arrived by the time of the watermark.
        tunnel_count:
          type:
            - integer
            - string
          title: tunnel_count
          format: int64
          description: Those that had left for a tunnel and for a port after its drain. They may include later arrivals and copies.
        port_count:
          type:
            - integer
            - string
          title: port_count
          format: int64
        skipped_count:
          type:
            - integer
            - string
          title: skipped_count
          format: int64
          description: Packets that matched and are in none of these counts.
      title: HopReading
      additionalProperties: false
      description: |-
        HopReading is the value of a hop counter, which follows the unmarked packets of a wildcard from their arrival to their leave,
         whatever the hop does to their tuples. Each sampler of a wildcard has one for each selector that it counts, and so does each
         receive counter with one flow that is a wildcard. It counts as RecordBatch.flow_counts does.
    hoptrace.v1.ImportInventoryRequest:
      type: object
      properties:
        entries:
          title: entries
          $ref: '#/components/schemas/hoptrace.v1.InventoryEntries'
        dry_run_entries:
          title: dry_run_entries
          description: |-
            In place of entries, for an import that is checked and compared, but not stored. It is no flag beside entries,
             because a controller that does not know a flag would store them.
          $ref: '#/components/schemas/hoptrace.v1.InventoryEntries'
        allow_removal:
          type: boolean
          title: allow_removal
          description: Confirms an import that has a large_removal. One message of the stream suffices.
        replaced_source:
          type:
            - string
            - "null"
          title: replaced_source
          description: A source that the import replaces although none of its entries may have it. The import may then be empty.
      title: ImportInventoryRequest
      additionalProperties: false
    hoptrace.v1.ImportInventoryResponse:
      type: object
      properties:
        switch_count:
          type:
            - integer
            - string
          title: switch_count
          format: int64
        network_count:
          type:
            - integer
            - string
          title: network_count
          format: int64
        vm_count:
          type:
            - integer
            - string
          title: vm_count
          format: int64
        nic_count:
          type:
            - integer
            - string
          title: nic_count
          format: int64
        switches:
          title: switches
          description: The difference from the previous inventory.
          $ref: '#/components/schemas/hoptrace.v1.InventoryChange'
        networks:
          title: networks
          $ref: '#/components/schemas/hoptrace.v1.InventoryChange'
        nics:
          title: nics
          $ref: '#/components/schemas/hoptrace.v1.InventoryChange'
        large_removal:
          type: string
          title: large_removal
          description: Empty unless the import removes so much that it needs allow_removal, or replaces an entry of another named source.
      title: ImportInventoryResponse
      additionalProperties: false
    hoptrace.v1.Incident:
      type: object
      properties:
        site:
          title: site
          description: Without packet IDs and sizes; packet_count is the sum over the traces.
          $ref: '#/components/schemas/hoptrace.v1.LossSite'
        trace_count:
          type: integer
          title: trace_count
        tenant_count:
          type: integer
          title: tenant_count
        first_time:
          title: first_time
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        last_time:
          title: last_time
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        example_trace_ids:
          type: array
          items:
            type: string
          title: example_trace_ids
        key:
          type: string
          title: key
          description: Opaque; see ListTracesRequest.incident_key.
        unproven:
          title: unproven
          description: |-
            Set instead of site for hop_unreachable verdicts, and with group_by_cause for the other reasons that it names. It has
             reason, switch_id, packet_count, and last_seen_switch_id for counts that locate a loss on a link. The switch is not blamed.
          $ref: '#/components/schemas/hoptrace.v1.Uncertainty'
        common_cause:
          title: common_cause
          description: |-
            Set if the incident is a group. Its site then has what is true of all its proven members; without any, unproven has what is true
             of the others. Its counts have each trace and tenant once. It has times and a key only if it has members.
          $ref: '#/components/schemas/hoptrace.v1.CommonCause'
        members:
          type: array
          items:
            $ref: '#/components/schemas/hoptrace.v1.Incident'
          title: members
          description: 'What the verdicts name: the first 10 of member_count, most traces first.'
        member_count:
          type: integer
          title: member_count
        unreachable_switches:
          type: array
          items:
            $ref: '#/components/schemas/hoptrace.v1.UnreachableSwitch'
          title: unreachable_switches
          description: 'Provisional: the first 10 of the group''s unreachable_switch_count switches that running traces wait for.'
        unreachable_switch_count:
          type: integer
          title: unreachable_switch_count
        running_trace_count:
          type: integer
          title: running_trace_count
          description: The traces that wait for those switches. They are not in trace_count, and their tenants are in tenant_count.
        switch_count:
          type: integer
          title: switch_count
          description: The distinct switches of the members and of the unreachable switches; for links, at the end that the cause names.
      title: Incident
      additionalProperties: false
    hoptrace.v1.InconclusiveReason:
      type: string
      title: InconclusiveReason
      enum:
        - inconclusive_reason_unspecified
        - no_traffic
        - hop_not_armed
        - hop_restarted
        - hop_unreachable
        - records_incomplete
        - mark_lost
        - cancelled
        - transit_bound_exceeded
        - nic_not_found
        - sample_incomplete
        - clock_uncertain
        - store_restored
        - mark_unverified
        - unsampled_loss
        - hop_stalled
        - tracer_unavailable
        - delivered_elsewhere
    hoptrace.v1.Interruption:
      type: object
      properties:
        reason:
          title: reason
          description: |-
            hop_restarted, hop_stalled, or hop_unreachable without a period for a gateway that was to send probes.
             In sample_restart: hop_restarted, hop_not_armed, transit_bound_exceeded, or nic_not_found for a migration, as in sample_end.
          $ref: '#/components/schemas/hoptrace.v1.InconclusiveReason'
        switch_id:
          type: string
          title: switch_id
        period:
          title: period
          $ref: '#/components/schemas/hoptrace.v1.Period'
      title: Interruption
      additionalProperties: false
    hoptrace.v1.Interval:
      type: object
      properties:
        start:
          type:
            - integer
            - string
          title: start
          format: int64
        end:
          type:
            - integer
            - string
          title: end
          format: int64
      title: Interval
      additionalProperties: false
      description: Interval is the time from start to end, in nanoseconds.
    hoptrace.v1.InventoryChange:
      type: object
      properties:
        added_count:
          type:
            - integer
            - string
          title: added_count
          format: int64
        changed_count:
          type:
            - integer
            - string
          title: changed_count
          format: int64
        removed_count:
          type:
            - integer
            - string
          title: removed_count
          format: int64
      title: InventoryChange
      additionalProperties: false
    hoptrace.v1.InventoryEntries:
      type: object
      properties:
        switches:
          type: array
          items:
            $ref: '#/components/schemas/hoptrace.v1.Switch'
          title: switches
        networks:
          type: array
          items:
            $ref: '#/components/schemas/hoptrace.v1.Network'
          title: networks
        nics:
          type: array
          items:
            $ref: '#/components/schemas/hoptrace.v1.NIC'
          title: nics
      title: InventoryEntries
      additionalProperties: false
    hoptrace.v1.LateRecords:
      type: object
      properties:
        switch_id:
          type: string
          title: switch_id
        batch:
          title: batch
          $ref: '#/components/schemas/hoptrace.v1.RecordBatch'
      title: LateRecords
      additionalProperties: false
      description: LateRecords are records that reached a collector after the verdict. Each is attached once.
    hoptrace.v1.Lead:
      type: object
      properties:
        what:
          type: string
          title: what
          description: What is lost, with at most one figure for the loss.
        where:
          type: string
          title: where
          description: Where the largest group of packets ended that was not shown delivered, and why.
        action:
          type: string
          title: action
          description: Who acts, and how.
        customer:
          type: string
          title: customer
          description: What to tell the customer. It has no name, address or number.
      title: Lead
      additionalProperties: false
      description: Lead is a verdict in four lines of at most 25 words each.
    hoptrace.v1.Limitation:
      type: object
      properties:
        topic:
          title: topic
          $ref: '#/components/schemas/hoptrace.v1.LimitationTopic'
        is_blocking:
          type: boolean
          title: is_blocking
          description: No trace gets past the switch.
        effect:
          type: string
          title: effect
          description: What does not work, and what to change. They name nothing of the host.
        remedy:
          type: string
          title: remedy
        detail:
          type: string
          title: detail
          description: What was observed. It is empty for a caller who is limited to tenants.
      title: Limitation
      additionalProperties: false
      description: Limitation is something that keeps traces at a switch from their answer.
    hoptrace.v1.LimitationTopic:
      type: string
      title: LimitationTopic
      enum:
        - topic_unspecified
        - topic_agent
        - topic_kernel
        - topic_encapsulation
        - topic_ttl
        - topic_offload
        - topic_firewall
        - topic_gateway
        - topic_host
    hoptrace.v1.Link:
      type: string
      title: Link
      enum:
        - link_unspecified
        - vm_port
        - external_port
        - geneve
        - vxlan_gpe
        - vxlan
      description: Link is the way by which a packet arrived or left.
    hoptrace.v1.LinkHeaders:
      type: object
      properties:
        sender_switch_id:
          type: string
          title: sender_switch_id
        receiver_switch_id:
          type: string
          title: receiver_switch_id
        headers:
          type: array
          items:
            $ref: '#/components/schemas/hoptrace.v1.OuterHeader'
          title: headers
        header_numbers:
          type: string
          title: header_numbers
          format: byte
          description: 'For each packet ID: 1 plus an index into headers, or 0 if the packet has no known header on the link.'
      title: LinkHeaders
      additionalProperties: false
      description: LinkHeaders has the outer header of each marked packet that one switch sent to another. No proof uses it.
    hoptrace.v1.ListDropsRequest:
      type: object
      properties:
        vm:
          type: string
          title: vm
        nic:
          type: string
          title: nic
          description: Empty for all NICs of vm.
        switch_id:
          type: string
          title: switch_id
          description: A caller who is limited to tenants cannot set it.
        since:
          title: since
          description: The defaults are an hour before until, and now.
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        until:
          title: until
          $ref: '#/components/schemas/google.protobuf.Timestamp'
      title: ListDropsRequest
      additionalProperties: false
      description: ListDropsRequest needs vm or switch_id. With both, it selects the VM's ports on that switch, as after a migration.
    hoptrace.v1.ListDropsResponse:
      type: object
      properties:
        histories:
          type: array
          items:
            $ref: '#/components/schemas/hoptrace.v1.DropHistory'
          title: histories
          description: One for each NIC, or one for the switch.
      title: ListDropsResponse
      additionalProperties: false
    hoptrace.v1.ListIncidentsRequest:
      type: object
      properties:
        period:
          title: period
          description: How far back to look; the default is one hour.
          $ref: '#/components/schemas/google.protobuf.Duration'
        limit:
          type: integer
          title: limit
        group_by_cause:
          type: boolean
          title: group_by_cause
          description: |-
            Joins the incidents and unreachable switches that share an inferred cause, and adds those of hop_restarted, hop_stalled, nic_not_found
             and unsampled_loss.
      title: ListIncidentsRequest
      additionalProperties: false
    hoptrace.v1.ListIncidentsResponse:
      type: object
      properties:
        incidents:
          type: array
          items:
            $ref: '#/components/schemas/hoptrace.v1.Incident'
          title: incidents
          description: Most traces first.
        unreachable_switches:
          type: array
          items:
            $ref: '#/components/schemas/hoptrace.v1.UnreachableSwitch'
          title: unreachable_switches
          description: |-
            Provisional: the switches that running traces wait for now, most traces first. A hint off the path is not listed.
             With group_by_cause it lacks those that an incident has.
        omitted_trace_count:
          type:
            - integer
            - string
          title: omitted_trace_count
          format: int64
          description: 'If it is not 0, the incidents are incomplete: up to this many traces have no intact copy, and are not counted.'
        is_grouping_partial:
          type: boolean
          title: is_grouping_partial
          description: The period has too many loss sites. Only those with the most traces were grouped, so a group's counts may be too low.
      title: ListIncidentsResponse
      additionalProperties: false
    hoptrace.v1.ListSwitchTenantsRequest:
      type: object
      properties:
        switch_id:
          type: string
          title: switch_id
      title: ListSwitchTenantsRequest
      additionalProperties: false
    hoptrace.v1.ListSwitchTenantsResponse:
      type: object
      properties:
        tenants:
          type: array
          items:
            $ref: '#/components/schemas/hoptrace.v1.SwitchTenant'
          title: tenants
          description: Ordered by name. The empty name has the NICs whose network has left the inventory.
      title: ListSwitchTenantsResponse
      additionalProperties: false
    hoptrace.v1.ListTracesRequest:
      type: object
      properties:
        page_size:
          type: integer
          title: page_size
        page_token:
          type: string
          title: page_token
        vm:
          type: string
          title: vm
        tenant:
          type: string
          title: tenant
        outcome:
          title: outcome
          $ref: '#/components/schemas/hoptrace.v1.Outcome'
        switch_id:
          type: string
          title: switch_id
          description: |-
            Traces that have this switch in a loss site, in an interruption, in a cause of hop_unreachable, hop_restarted, hop_stalled,
             nic_not_found or unsampled_loss, or that wait for it.
        submitter:
          type: string
          title: submitter
        since:
          title: since
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        running_only:
          type: boolean
          title: running_only
        until:
          title: until
          description: Traces submitted before this time.
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        note:
          type: string
          title: note
          description: Traces whose note has every word of this text, in any letter case. An address must occur as a whole, and 12345 finds INC0012345.
        nic:
          type: string
          title: nic
          description: With vm.
        incident_key:
          type: string
          title: incident_key
          description: 'Traces that one row of ListIncidents counts: Incident.key, and verdicts from verdict_since on.'
        verdict_since:
          title: verdict_since
          $ref: '#/components/schemas/google.protobuf.Timestamp'
      title: ListTracesRequest
      additionalProperties: false
    hoptrace.v1.ListTracesResponse:
      type: object
      properties:
        traces:
          type: array
          items:
            $ref: '#/components/schemas/hoptrace.v1.Trace'
          title: traces
        next_page_token:
          type: string
          title: next_page_token
        omitted_trace_count:
          type:
            - integer
            - string
          title: omitted_trace_count
          format: int64
          description: |-
            If it is not 0, the page is incomplete: up to this many traces that may match have no intact copy.
             A caller who is limited to tenants gets 4294967295 in place of any other number.
      title: ListTracesResponse
      additionalProperties: false
    hoptrace.v1.LossSite:
      type: object
      properties:
        kind:
          title: kind
          $ref: '#/components/schemas/hoptrace.v1.SiteKind'
        switch_id:
          type: string
          title: switch_id
        previous_switch_id:
          type: string
          title: previous_switch_id
          description: Empty at the first hop, and at_hop when several switches sent the packets.
        drop:
          title: drop
          description: The reason is unknown unless the hop logged one. acl_deny makes the outcome denied; all others, dropped.
          $ref: '#/components/schemas/hoptrace.v1.Drop'
        packet_count:
          type: integer
          title: packet_count
        packet_ids:
          type: string
          title: packet_ids
          format: byte
          description: A bitmap, as in Trail.
        sizes:
          title: sizes
          description: Sizes at the first hop.
          $ref: '#/components/schemas/hoptrace.v1.SizeRange'
        receiver_nic_dropped:
          type: boolean
          title: receiver_nic_dropped
          description: |-
            before_hop: the NIC of switch_id discarded packets of some tenant in the same period. It supports
             switch_id as the cause and does not prove it.
        arrival_timeout:
          title: arrival_timeout
          description: |-
            before_hop: no packet had reached switch_id this long after it left. One that arrives later, or at a switch outside the
             inventory's lists that has taken over the address, gives the same evidence. Unset in verdicts of release 0.2.0 and earlier.
          $ref: '#/components/schemas/google.protobuf.Duration'
        refused_packet:
          title: refused_packet
          description: 'With a rule in drop: one of the packets that it refused. Unset in verdicts of release 0.2.0 and earlier.'
          $ref: '#/components/schemas/hoptrace.v1.RefusedPacket'
        unmarked_packet_count:
          type: integer
          title: unmarked_packet_count
          description: |-
            If it is not 0, no marked packet was lost, and packet_count is 0. At least this many other packets of the flow were proven lost
             here, by their fingerprints or by the hop's count of its discards. The flow counts give the extent of the loss.
        underlay:
          title: underlay
          description: 'before_hop: present if previous_switch_id reported the outer headers of its packets.'
          $ref: '#/components/schemas/hoptrace.v1.UnderlayReport'
        is_off_path:
          type: boolean
          title: is_off_path
          description: The inventory has the destination on another switch and does not list switch_id for the flow, and no marked packet passed switch_id.
        passed_sizes:
          title: passed_sizes
          description: 'From format_version 6 on: the sizes at the first hop of the marked packets that passed the site.'
          $ref: '#/components/schemas/hoptrace.v1.SizeRange'
        follows_size:
          type: boolean
          title: follows_size
          description: Every lost packet was larger than all of those, and one of those passed between two lost ones. It replaces UnderlayReport.follows_size.
      title: LossSite
      additionalProperties: false
    hoptrace.v1.LostFlow:
      type: object
      properties:
        flow:
          title: flow
          description: The flow of a request that traces it with the same vm and nic. That is the forward flow in both directions.
          $ref: '#/components/schemas/hoptrace.v1.Flow'
        marked_count:
          type: integer
          title: marked_count
        lost_count:
          type: integer
          title: lost_count
        site_index:
          type: integer
          title: site_index
          description: The index in loss_sites of the site that took most of them.
        other_site_count:
          type: integer
          title: other_site_count
          description: The part of lost_count that other sites took.
      title: LostFlow
      additionalProperties: false
    hoptrace.v1.MarginPause:
      type: object
      properties:
        origin_index:
          type: integer
          title: origin_index
        time:
          type:
            - integer
            - string
          title: time
          format: int64
          description: A time between the last mark before the pause and the first after it.
      title: MarginPause
      additionalProperties: false
    hoptrace.v1.MarkCheck:
      type: string
      title: MarkCheck
      enum:
        - marks_unchecked
        - counts_balance
        - nothing_arrived
        - link_carries_marks
        - marks_stripped
        - receiver_overflowed
        - only_marked_lost
        - no_equal_packet_arrived
        - equal_packet_missing
        - fingerprint_awaited
        - claim_awaited
        - compact_mark_unread
        - claim_incomplete
        - sender_awaited
        - arrival_unattributed
        - arrival_stalled
        - arrival_after_restart
        - arrival_surplus
      description: MarkCheck is what the ends of a link saw of unmarked packets, for marked ones that left on it and have no later record.
    hoptrace.v1.MarkPeriod:
      type: object
      properties:
        direction:
          title: direction
          $ref: '#/components/schemas/hoptrace.v1.Direction'
        interval:
          title: interval
          description: On the collector's clock.
          $ref: '#/components/schemas/hoptrace.v1.Interval'
        packet_ids:
          type: array
          items:
            $ref: '#/components/schemas/hoptrace.v1.Range'
          title: packet_ids
        entered_count:
          type:
            - integer
            - string
          title: entered_count
          format: int64
          description: The period's part of the balances with path_scope.
        missing_count:
          type:
            - integer
            - string
          title: missing_count
          format: int64
      title: MarkPeriod
      additionalProperties: false
      description: MarkPeriod is the packets of a direction that were marked in one period.
    hoptrace.v1.MarkedFlow:
      type: object
      properties:
        flow:
          title: flow
          description: As at the first hop of the forward direction. It has any client port, unless that would give the wildcard itself.
          $ref: '#/components/schemas/hoptrace.v1.Flow'
        packet_ids:
          type: string
          title: packet_ids
          format: byte
          description: The packets and their replies, as in Trail.packet_ids.
      title: MarkedFlow
      additionalProperties: false
      description: MarkedFlow is a part of a wildcard, with the packets that were marked in it.
    hoptrace.v1.MatchCounts:
      type: object
      properties:
        matched_count:
          type:
            - integer
            - string
          title: matched_count
          format: int64
        unmarkable_count:
          type:
            - integer
            - string
          title: unmarkable_count
          format: int64
          description: 'Those that had no chance to be marked: the sampler was paused or had no ID, or the datapath cannot mark such a packet.'
      title: MatchCounts
      additionalProperties: false
      description: MatchCounts is the packets that matched a sampler in some period.
    hoptrace.v1.NIC:
      type: object
      properties:
        vm:
          type: string
          title: vm
        name:
          type: string
          title: name
        switch_id:
          type: string
          title: switch_id
        network_id:
          type: string
          title: network_id
        addresses:
          type: array
          items:
            type: string
          title: addresses
        public_addresses:
          type: array
          items:
            type: string
          title: public_addresses
          description: Addresses by which the NIC is reached from outside the cloud.
        source:
          type: string
          title: source
          description: As in Switch.
        gateway_ids:
          type: array
          items:
            type: string
          title: gateway_ids
          description: Optional. They replace the network's gateway_ids for this NIC, as for a floating IP that its own switch translates.
      title: NIC
      additionalProperties: false
      description: NIC is a VM's interface. Its switch knows it as the port "<vm>/<name>".
    hoptrace.v1.Network:
      type: object
      properties:
        id:
          type: string
          title: id
        tenant:
          type: string
          title: tenant
        router_ids:
          type: array
          items:
            type: string
          title: router_ids
          description: Routers, NATs and load balancers that the network's traffic may cross. They are hints.
        gateway_ids:
          type: array
          items:
            type: string
          title: gateway_ids
          description: The switches at which traffic from outside the cloud enters, through their port named "external".
        source:
          type: string
          title: source
          description: As in Switch.
      title: Network
      additionalProperties: false
    hoptrace.v1.NetworkFlow:
      type: object
      properties:
        network:
          type: integer
          title: network
          description: The tunnel's virtual network identifier; 0 outside the cloud.
        flow:
          title: flow
          $ref: '#/components/schemas/hoptrace.v1.Flow'
      title: NetworkFlow
      additionalProperties: false
      description: NetworkFlow is the exact five-tuple of a packet and the tenant network that carried it.
    hoptrace.v1.Origin:
      type: object
      properties:
        direction:
          title: direction
          $ref: '#/components/schemas/hoptrace.v1.Direction'
        switch_id:
          type: string
          title: switch_id
        port:
          type: string
          title: port
        selector:
          title: selector
          $ref: '#/components/schemas/hoptrace.v1.Flow'
        filter:
          title: filter
          $ref: '#/components/schemas/hoptrace.v1.PacketFilter'
        echo_identifier:
          type: integer
          title: echo_identifier
          description: |-
            Unless it is 0, only ICMP echo messages with this identifier match. Behind a source NAT, it alone separates the
             replies to a ping from those to other clients.
        follows_deliveries:
          type: boolean
          title: follows_deliveries
          description: See Sampler.follows_deliveries.
        is_predicted:
          type: boolean
          title: is_predicted
          description: The origin of replies was opened before a packet was delivered at its port. Unless one is, it is no part of the sample.
        is_looked_up:
          type: boolean
          title: is_looked_up
          description: 'With probe: the request did not name this NIC. The inventory has it for the flow''s source address.'
        follows_sample:
          type: boolean
          title: follows_sample
          description: The port migrated here too late for a new sample. The origin marks only discovery packets, which check the new path.
        followed_port:
          type: string
          title: followed_port
          description: 'With the port "external": the port of a NIC whose own switch is its gateway. The origin moves with that NIC.'
      title: Origin
      additionalProperties: false
      description: Origin is a port at which packets are marked.
    hoptrace.v1.Outcome:
      type: string
      title: Outcome
      enum:
        - outcome_unspecified
        - denied
        - dropped
        - no_loss
        - inconclusive
    hoptrace.v1.OuterHeader:
      type: object
      properties:
        source_address:
          type: string
          title: source_address
        destination_address:
          type: string
          title: destination_address
        source_port:
          type: integer
          title: source_port
          description: The UDP source port, by which the underlay chooses among its paths.
        interface_name:
          type: string
          title: interface_name
          description: The interface whose driver accepted the packet. For a bond it is the member.
        destination_port:
          type: integer
          title: destination_port
          description: The UDP destination port. Evidence has it in sent_tunnels instead.
      title: OuterHeader
      additionalProperties: false
      description: OuterHeader is how a switch sent a tunnel packet into the underlay. An empty or zero field is unknown.
    hoptrace.v1.PacketFilter:
      type: object
      properties:
        tcp_flag_mask:
          type: integer
          title: tcp_flag_mask
          description: A packet matches if it is TCP and its flags, masked with tcp_flag_mask, equal tcp_flags. Bit 0 is FIN.
        tcp_flags:
          type: integer
          title: tcp_flags
        min_size:
          type: integer
          title: min_size
          description: Bounds on the length of the IP packet in bytes, both inclusive. A max_size of 0 is no bound.
        max_size:
          type: integer
          title: max_size
      title: PacketFilter
      additionalProperties: false
      description: PacketFilter narrows a selector to some packets of its flows. The zero value matches every packet.
    hoptrace.v1.PacketGroup:
      type: object
      properties:
        packet_ids:
          type: string
          title: packet_ids
          format: byte
          description: A bitmap, as in Trail.
        fate:
          title: fate
          $ref: '#/components/schemas/hoptrace.v1.Fate'
        node_indexes:
          type: array
          items:
            type: integer
          title: node_indexes
        cause_index:
          type: integer
          title: cause_index
          description: An index into loss_sites if fate is lost, or into uncertainties if it is unproven.
        may_be_unused:
          type: boolean
          title: may_be_unused
          description: 'With the fate discovery: the IDs were granted and may never have been used, so no count has them.'
      title: PacketGroup
      additionalProperties: false
      description: PacketGroup is a set of packets with one fate that the same nodes logged.
    hoptrace.v1.PathEdge:
      type: object
      properties:
        from_node_index:
          type: integer
          title: from_node_index
        to_node_index:
          type: integer
          title: to_node_index
        link:
          title: link
          $ref: '#/components/schemas/hoptrace.v1.Link'
        sent_count:
          type: integer
          title: sent_count
        arrived_count:
          type: integer
          title: arrived_count
        lost_count:
          type: integer
          title: lost_count
          description: Proven lost on this edge.
        flow_counts:
          title: flow_counts
          $ref: '#/components/schemas/hoptrace.v1.FlowCounts'
        mean_transit:
          title: mean_transit
          description: |-
            The mean and the longest time on the link. Both may be wrong by transit_uncertainty, which comes from relating
             the two clocks. Unset if no packet crossed or the clocks could not be related.
          $ref: '#/components/schemas/google.protobuf.Duration'
        max_transit:
          title: max_transit
          $ref: '#/components/schemas/google.protobuf.Duration'
        transit_uncertainty:
          title: transit_uncertainty
          $ref: '#/components/schemas/google.protobuf.Duration'
      title: PathEdge
      additionalProperties: false
    hoptrace.v1.PathExit:
      type: object
      properties:
        port:
          type: string
          title: port
        link:
          title: link
          $ref: '#/components/schemas/hoptrace.v1.Link'
        delivered_count:
          type: integer
          title: delivered_count
      title: PathExit
      additionalProperties: false
    hoptrace.v1.PathNode:
      type: object
      properties:
        switch_id:
          type: string
          title: switch_id
        hop_index:
          type: integer
          title: hop_index
        arrived_count:
          type: integer
          title: arrived_count
        left_count:
          type: integer
          title: left_count
          description: Sent to a tunnel or a port.
        lost_count:
          type: integer
          title: lost_count
          description: Proven lost at this node.
        delivered_count:
          type: integer
          title: delivered_count
          description: Sent to exit_port, which is a VM's NIC or an external port as exit_link says.
        exit_port:
          type: string
          title: exit_port
        exit_link:
          title: exit_link
          $ref: '#/components/schemas/hoptrace.v1.Link'
        entry_port:
          type: string
          title: entry_port
          description: The port of entry at the first hop.
        flow_in:
          title: flow_in
          description: An example of the tuple before and after the hop. They differ if the hop rewrites it.
          $ref: '#/components/schemas/hoptrace.v1.Flow'
        flow_out:
          title: flow_out
          $ref: '#/components/schemas/hoptrace.v1.Flow'
        mean_residence:
          title: mean_residence
          $ref: '#/components/schemas/google.protobuf.Duration'
        max_residence:
          title: max_residence
          $ref: '#/components/schemas/google.protobuf.Duration'
        state:
          title: state
          description: The hop's state when the trace ended.
          $ref: '#/components/schemas/hoptrace.v1.ArmState'
        gap_record_count:
          type: integer
          title: gap_record_count
          description: Records that the hop declared lost.
        restarted:
          type: boolean
          title: restarted
        flow_counts:
          title: flow_counts
          $ref: '#/components/schemas/hoptrace.v1.FlowCounts'
        exits:
          type: array
          items:
            $ref: '#/components/schemas/hoptrace.v1.PathExit'
          title: exits
          description: Set if packets were delivered at several ports, most first. exit_port is then the first, and delivered_count is of all.
      title: PathNode
      additionalProperties: false
      description: PathNode is one switch at one hop index. Counts are of distinct packets.
    hoptrace.v1.Period:
      type: object
      properties:
        start:
          title: start
          $ref: '#/components/schemas/google.protobuf.Duration'
        end:
          title: end
          $ref: '#/components/schemas/google.protobuf.Duration'
      title: Period
      additionalProperties: false
    hoptrace.v1.Phase:
      type: string
      title: Phase
      enum:
        - phase_unspecified
        - arming_hops
        - marking_packets
        - awaiting_proof
    hoptrace.v1.Progress:
      type: object
      properties:
        phase:
          title: phase
          $ref: '#/components/schemas/hoptrace.v1.Phase'
        directions:
          type: array
          items:
            $ref: '#/components/schemas/hoptrace.v1.DirectionResult'
          title: directions
          description: Without outcome, cause, loss sites and lost counts.
        notices:
          type: array
          items:
            $ref: '#/components/schemas/hoptrace.v1.Uncertainty'
          title: notices
          description: 'What the trace is waiting for: a switch that does not answer, or no_traffic while nothing has matched for 5 s.'
      title: Progress
      additionalProperties: false
      description: 'Progress is provisional: counts may still change, and it names no loss site.'
    hoptrace.v1.Queue:
      type: string
      title: Queue
      enum:
        - queue_unspecified
        - receive
        - transmit
        - vm_nic
    hoptrace.v1.Range:
      type: object
      properties:
        first:
          type: integer
          title: first
        count:
          type: integer
          title: count
      title: Range
      additionalProperties: false
      description: Range is the numbers from first to first + count - 1.
    hoptrace.v1.Reception:
      type: object
      properties:
        ports:
          type: array
          items:
            $ref: '#/components/schemas/hoptrace.v1.WatchedPort'
          title: ports
          description: If there are none, the hooks recognize each encapsulation on every UDP port.
        senders:
          type: array
          items:
            $ref: '#/components/schemas/hoptrace.v1.WatchedSender'
          title: senders
          description: The peers that the trace's records, receive counters and fingerprint queries have named.
        outages:
          type: array
          items:
            $ref: '#/components/schemas/hoptrace.v1.ReceptionOutage'
          title: outages
          description: The latest periods in which the switch had turned off an underlay interface, oldest first.
      title: Reception
      additionalProperties: false
      description: Reception states which tunnel packets the hooks of a switch see. Its silence proves nothing about any other.
    hoptrace.v1.ReceptionOutage:
      type: object
      properties:
        interval:
          title: interval
          description: Its end is the watermark's time, or later, while it lasts.
          $ref: '#/components/schemas/hoptrace.v1.Interval'
        interface_name:
          type: string
          title: interface_name
        addresses:
          type: array
          items:
            type: string
          title: addresses
          description: The outer destination addresses that it concerns. If there are none, it concerns all.
      title: ReceptionOutage
      additionalProperties: false
      description: ReceptionOutage is a period in which no tunnel packet could reach the hooks, for a cause in the switch itself.
    hoptrace.v1.RecordBatch:
      type: object
      properties:
        tag:
          type:
            - integer
            - string
          title: tag
          format: int64
        epoch:
          type:
            - integer
            - string
          title: epoch
          format: int64
        sequence_deltas:
          type: array
          items:
            type: integer
          title: sequence_deltas
          description: Each value is the difference from the previous record; the first is the difference from 0.
        time_deltas:
          type: array
          items:
            type:
              - integer
              - string
            format: int64
          title: time_deltas
        packet_ids:
          type: array
          items:
            type: integer
          title: packet_ids
          description: From 16,384 to 65,535, a value numbers one visit of a packet that arrived with the compact mark; see Claim.
        sizes:
          type: array
          items:
            type: integer
          title: sizes
          description: Length of the tenant's IP packet in bytes.
        event_indexes:
          type: array
          items:
            type: integer
          title: event_indexes
        flow_indexes:
          type: array
          items:
            type: integer
          title: flow_indexes
        events:
          type: array
          items:
            $ref: '#/components/schemas/hoptrace.v1.Event'
          title: events
        flows:
          type: array
          items:
            $ref: '#/components/schemas/hoptrace.v1.NetworkFlow'
          title: flows
        gaps:
          type: array
          items:
            $ref: '#/components/schemas/hoptrace.v1.Gap'
          title: gaps
        watermark:
          title: watermark
          $ref: '#/components/schemas/hoptrace.v1.Watermark'
        flow_counts:
          type: array
          items:
            type:
              - integer
              - string
            format: int64
          title: flow_counts
          description: |-
            For an arrive or a leave: the value of its flow counter, this packet included, or 0 if there is none. Empty with
             agent protocol 1. A flow counter counts the packets, marked or not, that have one event kind, peer and NetworkFlow.
             It counts wire segments, and a fragmented datagram once, at its first fragment. Within an epoch, all values for one
             kind, peer and NetworkFlow come from one unbroken counter, which need not start at 1.
             An agent may count ICMP echo messages by their identifier too. Only the first identifier that a trace meets then has values.
             A probe with a valid mark counts only in the values of its own trace.
        fingerprints:
          type: array
          items:
            type: integer
          title: fingerprints
          description: |-
            For an arrive from a tunnel or a leave to one: the fingerprint of the packet or fragment as it was on that link. 0 means
             that it is unknown, and the column is empty if all are. It derives from the tenant's bytes, so a collector must remove
             it from all that it stores.
        receipt:
          title: receipt
          description: UsageReceipt for the closed samplers of watermark, from an agent that takes only signed grants. It is not stored.
          $ref: '#/components/schemas/hoptrace.v1.SignedMessage'
      title: RecordBatch
      additionalProperties: false
      description: |-
        RecordBatch holds records of one trace, hop and epoch in columns of equal length. It is self-contained, so
         batches may be reordered, repeated or lost. Times are nanoseconds on the hop's monotonic clock.
    hoptrace.v1.RefusedPacket:
      type: object
      properties:
        entry_port:
          type: string
          title: entry_port
          description: The port and the tuple at the first hop.
        flow:
          title: flow
          $ref: '#/components/schemas/hoptrace.v1.Flow'
        translated_destination_address:
          type: string
          title: translated_destination_address
          description: The destination address at the refusal, if it differs from that of flow.
        exit_port:
          type: string
          title: exit_port
          description: The port for which the packet was bound, if the switch reported one.
      title: RefusedPacket
      additionalProperties: false
      description: The ends of a packet show whose rule refused it.
    hoptrace.v1.ReplyCoverage:
      type: object
      properties:
        watched_delivery_counts:
          type: array
          items:
            type: integer
          title: watched_delivery_counts
          description: 'For each origin: the deliveries on the connections whose replies it watched.'
        unwatched_delivery_count:
          type: integer
          title: unwatched_delivery_count
          description: The deliveries on connections whose replies no origin watched.
        has_omitted_origins:
          type: boolean
          title: has_omitted_origins
          description: A delivery called for an origin beyond the collector's limit.
        foreign_packet_ids:
          type: string
          title: foreign_packet_ids
          format: byte
          description: The marked replies whose records show them to be of another flow, as in Trail.packet_ids. No trail has them.
        unmatched_share:
          type: number
          title: unmatched_share
          format: double
          description: The estimated share of the replies that were counted and that no origin matched, and the switch at which most entered.
        unmatched_switch_id:
          type: string
          title: unmatched_switch_id
        uncounted_switch_id:
          type: string
          title: uncounted_switch_id
          description: A switch at which such replies can enter, and which did not count them.
        early_delivery_count:
          type: integer
          title: early_delivery_count
          description: The deliveries of watched_delivery_counts at which no origin of their replies was open yet, so that a reply may have passed unseen.
        longest_request_gap:
          type:
            - integer
            - string
          title: longest_request_gap
          format: int64
          description: The longest time between two consecutive marks of a forward sampler, in nanoseconds.
      title: ReplyCoverage
      additionalProperties: false
      description: ReplyCoverage relates the origins of replies to the marked forward packets that were delivered.
    hoptrace.v1.RequestError:
      type: object
      properties:
        code:
          type: string
          title: code
          description: Such as "invalid_argument".
        message:
          type: string
          title: message
        retry_after_seconds:
          type: integer
          title: retry_after_seconds
          description: As the header Retry-After; 0 without one.
      title: RequestError
      additionalProperties: false
    hoptrace.v1.RuleOwner:
      type: object
      properties:
        direction:
          title: direction
          $ref: '#/components/schemas/hoptrace.v1.Direction'
        site_index:
          type: integer
          title: site_index
        tenants:
          type: array
          items:
            type: string
          title: tenants
        verdict_supplement:
          type: string
          title: verdict_supplement
          format: byte
          description: |-
            Only in storage, in a last entry without a direction: a Verdict with the fields that 0.4.0 would return without redaction,
             and the Wording of the whole verdict. That release preserves this message, and never returns it.
        supplement_wording:
          type: string
          title: supplement_wording
          format: byte
      title: RuleOwner
      additionalProperties: false
      description: |-
        RuleOwner has the tenants whose rule a loss site may name, by the inventory at the verdict's commit. A caller who is
         limited to tenants sees the rule only with all of them.
    hoptrace.v1.SampleLimit:
      type: string
      title: SampleLimit
      enum:
        - sample_limit_unspecified
        - limited_by_cap
        - limited_by_window
        - limited_by_competition
        - limited_by_early_end
    hoptrace.v1.SamplerState:
      type: string
      title: SamplerState
      enum:
        - sampler_state_unspecified
        - sampler_installing
        - sampler_open
        - sampler_refused
        - sampler_port_not_found
        - sampler_cap_reached
        - sampler_window_ended
        - sampler_stopped
        - sampler_port_removed
        - sampler_unsupported
    hoptrace.v1.SamplerStatus:
      type: object
      properties:
        sampler_id:
          type:
            - integer
            - string
          title: sampler_id
          format: int64
          description: The index of the sampler's origin in the trace.
        state:
          title: state
          $ref: '#/components/schemas/hoptrace.v1.SamplerState'
        marked_count:
          type: integer
          title: marked_count
          description: The sampler has used the first marked_count IDs of its grants, in ascending order.
        matched_count:
          type:
            - integer
            - string
          title: matched_count
          format: int64
          description: Packets that matched the selector, marked or not.
        error:
          type: string
          title: error
        window_used:
          type:
            - integer
            - string
          title: window_used
          format: int64
          description: The part of the window that has been used, in nanoseconds.
        mark_limit:
          type: integer
          title: mark_limit
          description: The remaining fields are unset with agent protocol 1.
        open_time:
          type:
            - integer
            - string
            - "null"
          title: open_time
          format: int64
          description: When the sampler began to see the port's packets, and when its state became final.
        close_time:
          type:
            - integer
            - string
            - "null"
          title: close_time
          format: int64
        competing_trace_count:
          type: integer
          title: competing_trace_count
          description: The most samplers of other traces that have matched the same packets at one time.
        displaced_count:
          type: integer
          title: displaced_count
          description: Marks that were due and not made, because other traces or a limit of the switch took the packets.
        stalls:
          type: array
          items:
            $ref: '#/components/schemas/hoptrace.v1.Interval'
          title: stalls
          description: |-
            The periods of 1 s or more in which the sampler was open and the datapath processed nothing, in ascending order.
             The last one grows while it lasts. Beyond 8, neighbours are merged.
        sample_matches:
          title: sample_matches
          description: |-
            The packets from the first mark of the sample to the latest mark, and those after it. Without a mark, tail_matches
             has all. Both are absent for probes, before the sampler opens, and with an agent that does not count them.
          $ref: '#/components/schemas/hoptrace.v1.MatchCounts'
        tail_matches:
          title: tail_matches
          $ref: '#/components/schemas/hoptrace.v1.MatchCounts'
        sample_pause_duration:
          type:
            - integer
            - string
            - "null"
          title: sample_pause_duration
          format: int64
          description: |-
            For how long the window has not run since the first mark of sample_matches, in nanoseconds. Absent without a mark, and
             with an agent that does not measure it.
        delivery_count:
          type: integer
          title: delivery_count
          description: 'With Sampler.follows_deliveries: the marked packets of this epoch that have left for the port, also before the sampler opened.'
        has_missed_replies:
          type: boolean
          title: has_missed_replies
          description: 'With Sampler.follows_deliveries: a reply to one of them may have entered while the sampler could not match it.'
        unattributed_count:
          type:
            - integer
            - string
          title: unattributed_count
          format: int64
          description: |-
            With Sampler.follows_deliveries and a wildcard to one address: the packets that the selector has and the sampler did not
             match, because no marked request showed their connection.
        watched_request_count:
          type:
            - integer
            - string
          title: watched_request_count
          format: int64
          description: |-
            With Sampler.follows_deliveries: the packets that left for the port while the sampler was open, on the connections that it
             matched. unwatched_request_count is those on the connections of unattributed_count.
        unwatched_request_count:
          type:
            - integer
            - string
          title: unwatched_request_count
          format: int64
        excess_reply_count:
          type:
            - integer
            - string
          title: excess_reply_count
          format: int64
          description: |-
            Replaces unattributed_count and unwatched_request_count if a wildcard was translated, or has a prefix of clients: the
             replies that have the addresses of a watched connection and other ports, beyond the number that their requests would
             get on the watched connections. They may belong to another flow.
        returned_count:
          type:
            - integer
            - string
          title: returned_count
          format: int64
          description: |-
            For a wildcard with traced replies, from its first mark on: the packets with its selector reversed that left for the
             port or were discarded, and the packets that matched.
        returned_request_count:
          type:
            - integer
            - string
          title: returned_request_count
          format: int64
        has_unrequested_packets:
          type: boolean
          title: has_unrequested_packets
          description: |-
            With Sampler.requires_request, or Sampler.follows_deliveries and one tuple: a packet with the selector did not match, because
             no marked request had preceded it.
        can_probe:
          type: boolean
          title: can_probe
          description: The switch accepts samplers of probes.
        datapath_unmarkable_count:
          type:
            - integer
            - string
          title: datapath_unmarkable_count
          format: int64
          description: Those of matched_count that the datapath cannot mark at any time, such as the segments of an offloaded buffer.
        has_refused_grant:
          type: boolean
          title: has_refused_grant
          description: 'With sampler_unsupported: the switch can mark, and closed the sampler at a grant that it could not verify. error says why.'
        enclosed_matches:
          title: enclosed_matches
          description: |-
            For a wildcard: those of sample_matches from the first to the last mark of each connection. Its unmarkable_count is a lower
             bound, and it is absent if that is 0.
          $ref: '#/components/schemas/hoptrace.v1.MatchCounts'
        sibling_count:
          type:
            - integer
            - string
          title: sibling_count
          format: int64
          description: Those of matched_count that shared a buffer with a marked packet, or at a Linux agent were marked by another trace. See Event.sibling_count.
      title: SamplerStatus
      additionalProperties: false
    hoptrace.v1.SentTunnel:
      type: object
      properties:
        sender_switch_id:
          type: string
          title: sender_switch_id
        receiver_switch_id:
          type: string
          title: receiver_switch_id
        link:
          title: link
          $ref: '#/components/schemas/hoptrace.v1.Link'
        source_address:
          type: string
          title: source_address
        destination_port:
          type: integer
          title: destination_port
        is_source_recognized:
          type: boolean
          title: is_source_recognized
          description: The receiver has attributed another packet with source_address to the sender. The underlay may translate that address.
        destination_address:
          type: string
          title: destination_address
      title: SentTunnel
      additionalProperties: false
      description: SentTunnel is the outer header of packets that vanished on a link. An empty or zero field is unknown.
    hoptrace.v1.SignedMessage:
      type: object
      properties:
        payload:
          type: string
          title: payload
          format: byte
        signature:
          type: string
          title: signature
          format: byte
          description: |-
            Made with the node's key, of the text "hoptrace message signed by a node, version 1", a zero byte and payload. ECDSA
             (in ASN.1) and RSA (PKCS #1 v1.5) use SHA-256.
        certificates:
          type: string
          title: certificates
          format: byte
          description: 'The signer''s chain: DER certificates one after another, its own first.'
      title: SignedMessage
      additionalProperties: false
      description: SignedMessage passes through a collector, which can neither make nor change one.
    hoptrace.v1.SiteKind:
      type: string
      title: SiteKind
      enum:
        - site_kind_unspecified
        - at_hop
        - before_hop
    hoptrace.v1.SizeRange:
      type: object
      properties:
        min_bytes:
          type: integer
          title: min_bytes
        max_bytes:
          type: integer
          title: max_bytes
      title: SizeRange
      additionalProperties: false
    hoptrace.v1.SlowLink:
      type: object
      properties:
        from_switch_id:
          type: string
          title: from_switch_id
        to_switch_id:
          type: string
          title: to_switch_id
        transit_time:
          type:
            - integer
            - string
          title: transit_time
          format: int64
      title: SlowLink
      additionalProperties: false
    hoptrace.v1.Step:
      type: object
      properties:
        epoch_index:
          type: integer
          title: epoch_index
        event_index:
          type: integer
          title: event_index
        first_time:
          type:
            - integer
            - string
          title: first_time
          format: int64
          description: The records' times lie from first_time to first_time + time_span.
        time_span:
          type:
            - integer
            - string
          title: time_span
          format: int64
        flow_index:
          type: integer
          title: flow_index
          description: The tuple of the trail's first packet.
        flows_differ:
          type: boolean
          title: flows_differ
          description: Packets of the trail have different tuples at this step.
        corrupt_flow_hash:
          type: integer
          title: corrupt_flow_hash
          description: The hash of the packets' tuple if any hop reported corrupt marks with that hash, otherwise 0.
        min_size:
          type: integer
          title: min_size
        max_size:
          type: integer
          title: max_size
        mean_residence:
          type:
            - integer
            - string
          title: mean_residence
          format: int64
          description: 'On a leave or error: the mean and the longest time since the packet''s arrive at this hop.'
        max_residence:
          type:
            - integer
            - string
          title: max_residence
          format: int64
        counter_id:
          type: integer
          title: counter_id
          description: 'Only in format_version 2, on a leave: the ID of the counters for the packets'' tuple.'
        mark_check:
          title: mark_check
          description: On a leave to a tunnel that no record follows.
          $ref: '#/components/schemas/hoptrace.v1.MarkCheck'
        mean_transit:
          type:
            - integer
            - string
          title: mean_transit
          format: int64
          description: 'On an arrive that follows a leave: the mean and the longest time on the link, and a bound on their error.'
        max_transit:
          type:
            - integer
            - string
          title: max_transit
          format: int64
        transit_uncertainty:
          type:
            - integer
            - string
          title: transit_uncertainty
          format: int64
        is_at_other_port:
          type: boolean
          title: is_at_other_port
          description: |-
            On a leave to a port, or an error with a port: the port is none of those of the packets' Destination. Either they had
             one of its addresses, or the hop made another copy whose outcome differs.
        may_be_destination:
          type: boolean
          title: may_be_destination
          description: 'With is_at_other_port, on a leave: the plan does not show that the port is not their destination''s.'
        is_copy:
          type: boolean
          title: is_copy
          description: 'On a leave or an error: the hop copied the packets to several ports or switches, and this is the outcome of one copy.'
        is_at_destination_switch:
          type: boolean
          title: is_at_destination_switch
          description: |-
            These are set only if a step of the trail has is_copy, or the destination's switch sent the packets to another.
             The step's switch, or for a leave to a tunnel its peer, is one of Destination.switch_ids,
             or the destination has sent a marked packet at the step's port before.
        is_at_destination_port:
          type: boolean
          title: is_at_destination_port
          description: 'On a leave to a port, or an error with a port: the inventory has the port for the packets'' destination.'
        may_reenter:
          type: boolean
          title: may_reenter
          description: 'With is_at_other_port, on a leave to an external port: the packets were for a public address of a NIC, so they may enter the cloud again.'
      title: Step
      additionalProperties: false
      description: Step is one record of each packet of a trail.
    hoptrace.v1.Switch:
      type: object
      properties:
        id:
          type: string
          title: id
        agent_address:
          type: string
          title: agent_address
          description: The agent's host:port.
        failover_group:
          type: string
          title: failover_group
          description: |-
            Optional. Only switches with the same value can take over each other's tunnel address. Without a value, every other
             switch without one in the same router_ids or gateway_ids can.
        zone:
          type: string
          title: zone
          description: Optional. Incidents are grouped by them; no verdict depends on them. A rack's name counts within its zone.
        rack:
          type: string
          title: rack
        source:
          type: string
          title: source
          description: The import that maintains the entry. The empty name is a source too. An update without one keeps the stored one.
      title: Switch
      additionalProperties: false
    hoptrace.v1.SwitchCheck:
      type: object
      properties:
        switch_id:
          type: string
          title: switch_id
        traceability:
          title: traceability
          $ref: '#/components/schemas/hoptrace.v1.Traceability'
        agent_version:
          type: string
          title: agent_version
          description: Empty if the agent did not state it.
        limitations:
          type: array
          items:
            $ref: '#/components/schemas/hoptrace.v1.Limitation'
          title: limitations
      title: SwitchCheck
      additionalProperties: false
      description: SwitchCheck is the state of one switch now.
    hoptrace.v1.SwitchTenant:
      type: object
      properties:
        tenant:
          type: string
          title: tenant
        nics:
          type: array
          items:
            $ref: '#/components/schemas/hoptrace.v1.NIC'
          title: nics
          description: The NICs that are attached to the switch or have it in their gateway_ids, ordered by vm and name.
        routed_network_ids:
          type: array
          items:
            type: string
          title: routed_network_ids
          description: The networks that have the switch in router_ids or gateway_ids, in order.
      title: SwitchTenant
      additionalProperties: false
    hoptrace.v1.TimelinePeriod:
      type: object
      properties:
        period:
          title: period
          $ref: '#/components/schemas/hoptrace.v1.Period'
        packet_ids:
          type: array
          items:
            $ref: '#/components/schemas/hoptrace.v1.Range'
          title: packet_ids
          description: The packets that were marked in the period have the IDs in these ranges.
        lost_count:
          type: integer
          title: lost_count
        flow_entered_count:
          type:
            - integer
            - string
          title: flow_entered_count
          format: int64
          description: As in FlowCounts, from the first hop to the last. Beside a loss, flow_missing_count includes the lost_or_late_count.
        flow_missing_count:
          type:
            - integer
            - string
          title: flow_missing_count
          format: int64
      title: TimelinePeriod
      additionalProperties: false
    hoptrace.v1.Trace:
      type: object
      properties:
        id:
          type: string
          title: id
        request:
          title: request
          description: With the NIC and all defaults filled in.
          $ref: '#/components/schemas/hoptrace.v1.TraceRequest'
        tag:
          type:
            - integer
            - string
          title: tag
          format: int64
          description: The tag in the marks of this trace.
        tenant:
          type: string
          title: tenant
        submitter:
          type: string
          title: submitter
        inbound:
          type: boolean
          title: inbound
        submit_time:
          title: submit_time
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        verdict:
          title: verdict
          description: Absent while the trace runs.
          $ref: '#/components/schemas/hoptrace.v1.Verdict'
        verdict_time:
          title: verdict_time
          $ref: '#/components/schemas/google.protobuf.Timestamp'
        summary:
          type: string
          title: summary
          description: The verdict in one sentence, and what to do next.
        next_step:
          type: string
          title: next_step
        evidence:
          title: evidence
          description: Present with include_evidence.
          $ref: '#/components/schemas/hoptrace.v1.Evidence'
        late_records:
          type: array
          items:
            $ref: '#/components/schemas/hoptrace.v1.LateRecords'
          title: late_records
          description: Present with include_evidence.
        late_record_count:
          type: integer
          title: late_record_count
        attachment_finished:
          type: boolean
          title: attachment_finished
          description: No more late records will be attached.
        evidence_expired:
          type: boolean
          title: evidence_expired
          description: The evidence had a shorter retention than the verdict, and it has ended.
        notices:
          type: array
          items:
            $ref: '#/components/schemas/hoptrace.v1.Uncertainty'
          title: notices
          description: 'Provisional, and only without a verdict: hop_unreachable for each switch on the path that no collector can reach.'
        is_redacted:
          type: boolean
          title: is_redacted
          description: |-
            The caller is limited to tenants, and ports, addresses or rules that may be another tenant's are left out. So are the evidence
             and the late records. The stored trace is whole.
        rule_owners:
          type: array
          items:
            $ref: '#/components/schemas/hoptrace.v1.RuleOwner'
          title: rule_owners
          description: Internal to a controller. No reply has it.
        wording:
          title: wording
          description: Present if summary and next_step were stored with the verdict. A verdict of 0.3.0 or earlier has none, nor has a redacted one.
          $ref: '#/components/schemas/hoptrace.v1.Wording'
        lead:
          title: lead
          description: Present with the verdict. It is stored or derived as summary is.
          $ref: '#/components/schemas/hoptrace.v1.Lead'
      title: Trace
      additionalProperties: false
    hoptrace.v1.TraceRequest:
      type: object
      properties:
        vm:
          type: string
          title: vm
          description: May be empty; see tenant.
        nic:
          type: string
          title: nic
          description: May be empty if the VM has one NIC.
        flow:
          title: flow
          description: |-
            The NIC's address is the source of an outbound flow or the destination of an inbound one. Without flow, the trace is of
             all that the NIC sends from its addresses. Without source_address and source_port, it is of the packets from the NIC's own
             private destination_address and port, or of those to any other.
          $ref: '#/components/schemas/hoptrace.v1.Flow'
        packet_cap:
          type: integer
          title: packet_cap
          description: The most packets that are marked, in both directions together.
        marks_per_second:
          type: number
          title: marks_per_second
          format: double
          description: With a window and without wait_for_loss, the default spreads packet_cap over the window.
        window:
          title: window
          $ref: '#/components/schemas/google.protobuf.Duration'
        deadline:
          title: deadline
          $ref: '#/components/schemas/google.protobuf.Duration'
        directions:
          title: directions
          $ref: '#/components/schemas/hoptrace.v1.Directions'
        probe:
          type: boolean
          title: probe
          description: Traces synthetic packets, for a flow that is idle.
        note:
          type: string
          title: note
          description: Free text, such as a ticket number.
        filter:
          title: filter
          description: Traces only those forward packets of the flow that match it.
          $ref: '#/components/schemas/hoptrace.v1.PacketFilter'
        wait_for_loss:
          type: boolean
          title: wait_for_loss
          description: Watches the flow's counters for the whole window, and spends most of the cap only when they show loss.
        tenant:
          type: string
          title: tenant
          description: Without vm, the NIC is found by the flow's addresses. These narrow the search for a private address.
        network:
          type: string
          title: network
        defaulted_fields:
          type: array
          items:
            type: string
          title: defaulted_fields
          description: |-
            The names of the limits, of directions, and of vm and nic, that the controller filled in. A rerun leaves them unset.
             If it repeats a vm or nic that was filled in, it lists that here. Other names are ignored in a new request.
        is_batch:
          type: boolean
          title: is_batch
          description: The trace has the class batch, and yields to interactive ones. The controller sets it for every trace of a batch token.
      title: TraceRequest
      additionalProperties: false
      description: TraceRequest describes a trace. Unset limits take the controller's defaults.
    hoptrace.v1.Traceability:
      type: string
      title: Traceability
      enum:
        - traceability_unspecified
        - traceable
        - partly_traceable
        - untraceable
    hoptrace.v1.Trail:
      type: object
      properties:
        packet_ids:
          type: string
          title: packet_ids
          format: byte
          description: Bit i (least significant first) of byte j stands for packet ID 8j + i.
        steps:
          type: array
          items:
            $ref: '#/components/schemas/hoptrace.v1.Step'
          title: steps
          description: Ordered by hop index.
      title: Trail
      additionalProperties: false
      description: Trail is a set of packets that have the same records, apart from times, sizes and tuples.
    hoptrace.v1.Uncertainty:
      type: object
      properties:
        reason:
          title: reason
          $ref: '#/components/schemas/hoptrace.v1.InconclusiveReason'
        switch_id:
          type: string
          title: switch_id
          description: The switch whose evidence is missing. It is not blamed.
        last_seen_switch_id:
          type: string
          title: last_seen_switch_id
          description: The switch that last logged the packets.
        packet_count:
          type: integer
          title: packet_count
        detail:
          type: string
          title: detail
          description: The switch's or the connection's error text, if any.
        unreachable_duration:
          title: unreachable_duration
          description: 'With hop_unreachable: for how long the switch had not answered.'
          $ref: '#/components/schemas/google.protobuf.Duration'
        period:
          title: period
          description: 'With hop_restarted, hop_stalled or tracer_unavailable: when it happened, counted from the trace''s submission.'
          $ref: '#/components/schemas/hoptrace.v1.Period'
        addressed_switch_id:
          type: string
          title: addressed_switch_id
          description: If set, the packets were sent to this switch and did not arrive. switch_id may have taken over its address, and gave no evidence.
        is_caused_by_tracing:
          type: boolean
          title: is_caused_by_tracing
          description: 'With mark_lost: the link lost the marked packets and no others, so tracing caused their loss. Marking was stopped.'
        is_unsupported:
          type: boolean
          title: is_unsupported
          description: 'With hop_not_armed: the switch is a first hop that cannot mark packets, or cannot send the trace''s probes.'
        exit_port:
          type: string
          title: exit_port
          description: 'With delivered_elsewhere or mark_lost: the port for which the packets left switch_id.'
      title: Uncertainty
      additionalProperties: false
      description: Uncertainty is a reason for which packets are unproven, or for which a direction has no sample.
    hoptrace.v1.UnderlayPath:
      type: object
      properties:
        header:
          title: header
          $ref: '#/components/schemas/hoptrace.v1.OuterHeader'
        lost_count:
          type: integer
          title: lost_count
          description: Those proven lost on the link, and those that its receiver logged.
        arrived_count:
          type: integer
          title: arrived_count
      title: UnderlayPath
      additionalProperties: false
      description: UnderlayPath counts the marked packets of a link that had one outer header.
    hoptrace.v1.UnderlayReport:
      type: object
      properties:
        paths:
          type: array
          items:
            $ref: '#/components/schemas/hoptrace.v1.UnderlayPath'
          title: paths
          description: Those with the most lost packets first.
        arrived_sizes:
          title: arrived_sizes
          description: Sizes at the first hop, of the marked packets that crossed the link.
          $ref: '#/components/schemas/hoptrace.v1.SizeRange'
        follows_interface:
          type: boolean
          title: follows_interface
          description: |-
            Only some interfaces, or else only some source ports, lost packets, while others delivered theirs at the same time.
             Loss that ignores a property sets its field in at most 1 of 1,000 samples. An unset field excludes nothing.
        follows_source_port:
          type: boolean
          title: follows_source_port
        follows_size:
          type: boolean
          title: follows_size
          description: Every lost packet was larger than every one that crossed.
      title: UnderlayReport
      additionalProperties: false
      description: UnderlayReport narrows a lossy link down to physical paths.
    hoptrace.v1.UnmarkedLoss:
      type: object
      properties:
        balance_index:
          type: integer
          title: balance_index
          description: That of the hop or the link in Evidence.balances.
        packet_count:
          type:
            - integer
            - string
          title: packet_count
          format: int64
          description: The packets that the hop discarded, or those whose fingerprints the sender of the link listed.
        interval:
          title: interval
          description: When the packets reached the hop or left the sender, on its clock.
          $ref: '#/components/schemas/hoptrace.v1.Interval'
        drop:
          title: drop
          description: 'At a hop: the cause that it logged.'
          $ref: '#/components/schemas/hoptrace.v1.Drop'
        matches:
          type: array
          items:
            $ref: '#/components/schemas/hoptrace.v1.FingerprintMatch'
          title: matches
          description: 'On a link: the answers of its receiver, and of each standby, whose ring covers every time at which the packets could arrive.'
      title: UnmarkedLoss
      additionalProperties: false
      description: UnmarkedLoss is what a hop, or the ends of a link, logged about packets of the flow that had no mark of the trace.
    hoptrace.v1.UnreachableSwitch:
      type: object
      properties:
        switch_id:
          type: string
          title: switch_id
        duration:
          title: duration
          description: For how long every attempt to reach it has failed.
          $ref: '#/components/schemas/google.protobuf.Duration'
        is_down:
          type: boolean
          title: is_down
          description: The attempts have failed for the controller's --switch-down-after, while the same collectors reached other switches.
        running_trace_count:
          type: integer
          title: running_trace_count
          description: The traces without a verdict that have the switch on their path, and their tenants.
        tenant_count:
          type: integer
          title: tenant_count
        example_trace_ids:
          type: array
          items:
            type: string
          title: example_trace_ids
          description: The newest of them.
        certificate_refusal:
          type: string
          title: certificate_refusal
          description: The TLS alert with which the switch refuses a collector's certificate, if it does. Its agent then runs, whatever is_down says.
      title: UnreachableSwitch
      additionalProperties: false
      description: 'UnreachableSwitch is provisional: a switch that no collector can reach now. It is not blamed for any loss.'
    hoptrace.v1.UpdateInventoryRequest:
      type: object
      properties:
        put:
          title: put
          $ref: '#/components/schemas/hoptrace.v1.InventoryEntries'
        remove:
          title: remove
          description: Only the identifying fields are read.
          $ref: '#/components/schemas/hoptrace.v1.InventoryEntries'
        expected_nics:
          type: array
          items:
            $ref: '#/components/schemas/hoptrace.v1.NIC'
          title: expected_nics
          description: The update fails with ABORTED unless the inventory has exactly these NICs. One with only vm and name must be absent.
      title: UpdateInventoryRequest
      additionalProperties: false
    hoptrace.v1.UpdateInventoryResponse:
      type: object
      title: UpdateInventoryResponse
      additionalProperties: false
    hoptrace.v1.Verdict:
      type: object
      properties:
        outcome:
          title: outcome
          description: |-
            The outcome of the largest loss site in any direction, unless all proven losses are under a tenth of one unproven
             group. Without a site it is no_loss if the forward direction is no_loss and the reply direction is no_loss or had
             nothing to mark. Otherwise it is inconclusive.
          $ref: '#/components/schemas/hoptrace.v1.Outcome'
        reason:
          title: reason
          description: Set if outcome is inconclusive.
          $ref: '#/components/schemas/hoptrace.v1.InconclusiveReason'
        direction:
          title: direction
          description: The direction that gave outcome.
          $ref: '#/components/schemas/hoptrace.v1.Direction'
        directions:
          type: array
          items:
            $ref: '#/components/schemas/hoptrace.v1.DirectionResult'
          title: directions
          description: The forward direction, then the reply direction if replies were traced and a forward packet was delivered.
        end_cause:
          title: end_cause
          $ref: '#/components/schemas/hoptrace.v1.EndCause'
        probe:
          type: boolean
          title: probe
          description: The packets were synthetic.
        transit_bound:
          title: transit_bound
          description: The usual limit on a link's delay. A link is named only after LossSite.arrival_timeout, which is longer.
          $ref: '#/components/schemas/google.protobuf.Duration'
        format_version:
          type: integer
          title: format_version
          description: That of the evidence, from version 5 on. It selects the wording.
      title: Verdict
      additionalProperties: false
      description: Verdict is a pure function of an Evidence. Once stored it never changes.
    hoptrace.v1.WatchTraceRequest:
      type: object
      properties:
        id:
          type: string
          title: id
      title: WatchTraceRequest
      additionalProperties: false
    hoptrace.v1.WatchTraceResponse:
      type: object
      properties:
        trace:
          title: trace
          $ref: '#/components/schemas/hoptrace.v1.Trace'
        progress:
          title: progress
          $ref: '#/components/schemas/hoptrace.v1.Progress'
      title: WatchTraceResponse
      additionalProperties: false
    hoptrace.v1.WatchVerdictsRequest:
      type: object
      properties:
        resume_token:
          type: string
          title: resume_token
          description: That of the last message that the caller has processed. Without one, the stream has the verdicts after its first message.
        tenant:
          type: string
          title: tenant
          description: Only traces of this tenant.
        own_only:
          type: boolean
          title: own_only
          description: Only traces whose submitter has the caller's name.
      title: WatchVerdictsRequest
      additionalProperties: false
    hoptrace.v1.WatchVerdictsResponse:
      type: object
      properties:
        traces:
          type: array
          items:
            $ref: '#/components/schemas/hoptrace.v1.Trace'
          title: traces
          description: Without evidence. After a resumption, some may be repeated.
        resume_token:
          type: string
          title: resume_token
        omitted_trace_count:
          type:
            - integer
            - string
          title: omitted_trace_count
          format: int64
          description: As in ListTracesResponse. It also counts traces that expired before the stream was resumed.
      title: WatchVerdictsResponse
      additionalProperties: false
      description: WatchVerdictsResponse is sent at the start, and then at least every 2 s.
    hoptrace.v1.WatchedEntry:
      type: object
      properties:
        port:
          type: string
          title: port
        destination_address:
          type: string
          title: destination_address
      title: WatchedEntry
      additionalProperties: false
      description: WatchedEntry is a port at which a flow was watched, with the destination address or prefix that its packets had to have there.
    hoptrace.v1.WatchedPort:
      type: object
      properties:
        udp_port:
          type: integer
          title: udp_port
        link:
          title: link
          $ref: '#/components/schemas/hoptrace.v1.Link'
      title: WatchedPort
      additionalProperties: false
    hoptrace.v1.WatchedSender:
      type: object
      properties:
        peer:
          type: string
          title: peer
        addresses:
          type: array
          items:
            type: string
          title: addresses
        since:
          type:
            - integer
            - string
          title: since
          format: int64
      title: WatchedSender
      additionalProperties: false
      description: WatchedSender has the outer source addresses that the switch has attributed to peer from since until the watermark.
    hoptrace.v1.Watermark:
      type: object
      properties:
        time:
          type:
            - integer
            - string
          title: time
          format: int64
        record_count:
          type: integer
          title: record_count
        samplers:
          type: array
          items:
            $ref: '#/components/schemas/hoptrace.v1.SamplerStatus'
          title: samplers
          description: The samplers as they stood at time.
        corrupt_marks:
          type: array
          items:
            $ref: '#/components/schemas/hoptrace.v1.CorruptMarks'
          title: corrupt_marks
        counters:
          type: array
          items:
            $ref: '#/components/schemas/hoptrace.v1.CounterReading'
          title: counters
        receive_drop_count:
          type:
            - integer
            - string
          title: receive_drop_count
          format: int64
          description: Packets of any tenant that the hop's NIC discarded since the hop first knew of the trace.
        last_receive_drop_time:
          type:
            - integer
            - string
          title: last_receive_drop_time
          format: int64
        corrupt_marks_since:
          type:
            - integer
            - string
            - "null"
          title: corrupt_marks_since
          format: int64
          description: corrupt_marks is complete from this time on. Absent with agent protocol 1.
        flow_readings:
          type: array
          items:
            $ref: '#/components/schemas/hoptrace.v1.FlowReading'
          title: flow_readings
          description: The flow counters of the trace's records. They were read at read_time, after the drain that began at time.
        read_time:
          type:
            - integer
            - string
          title: read_time
          format: int64
        receive_drop_periods:
          type: array
          items:
            $ref: '#/components/schemas/hoptrace.v1.Interval'
          title: receive_drop_periods
          description: The latest periods in which the NIC discarded those packets, oldest first. Empty if the agent reports only the last time.
        hop_readings:
          type: array
          items:
            $ref: '#/components/schemas/hoptrace.v1.HopReading'
          title: hop_readings
          description: Set only by an agent with HopStatus.counts_hops.
        delivery_readings:
          type: array
          items:
            $ref: '#/components/schemas/hoptrace.v1.CounterReading'
          title: delivery_readings
          description: Those of the live Subscribe.delivery_counters. Each was read at its read_time. Other flows can match them, so they are not stored.
        fingerprint_answers:
          type: array
          items:
            $ref: '#/components/schemas/hoptrace.v1.FingerprintAnswer'
          title: fingerprint_answers
          description: See FingerprintQuery. A collector must remove them from all that it stores.
        address_periods:
          type: array
          items:
            $ref: '#/components/schemas/hoptrace.v1.AddressPeriod'
          title: address_periods
          description: The latest periods of each AddressCheck, oldest first.
        requires_keys:
          type: boolean
          title: requires_keys
          description: As in HopStatus. A collector does not store it.
        reception:
          title: reception
          description: See HopStatus.states_reception.
          $ref: '#/components/schemas/hoptrace.v1.Reception'
      title: Watermark
      additionalProperties: false
      description: |-
        Watermark states that every packet of the trace that had reached the hop by time has been fully processed,
         and that the records of those packets have sequence numbers below record_count.
    hoptrace.v1.WebhookEvent:
      type: object
      properties:
        type:
          type: string
          title: type
          description: '"verdict", "incident" or "verdicts_omitted".'
        trace:
          title: trace
          description: 'With "verdict": the decided trace, without evidence.'
          $ref: '#/components/schemas/hoptrace.v1.Trace'
        incident:
          title: incident
          description: 'With "incident": a row of ListIncidents with group_by_cause, as it was when it was sent.'
          $ref: '#/components/schemas/hoptrace.v1.Incident'
        omitted_trace_count:
          type:
            - integer
            - string
            - "null"
          title: omitted_trace_count
          format: int64
          description: 'With "verdicts_omitted": at most this many verdicts cannot be sent. It is absent if the number is unknown, as after a restore.'
      title: WebhookEvent
      additionalProperties: false
      description: WebhookEvent is the JSON body of a request to a webhook.
    hoptrace.v1.WildcardCoverage:
      type: object
      properties:
        direction:
          title: direction
          $ref: '#/components/schemas/hoptrace.v1.Direction'
        uncounted_switch_id:
          type: string
          title: uncounted_switch_id
          description: A switch at which, or after which, no counter would have shown their loss.
        shared_loss_switch_id:
          type: string
          title: shared_loss_switch_id
          description: |-
            A switch at which, or before which, counters behind a source NAT miss at least 3 packets. They
             include other flows, so the number is not stored.
      title: WildcardCoverage
      additionalProperties: false
      description: WildcardCoverage is what the counters of a wildcard's selector leave open about the connections that had no mark.
    hoptrace.v1.Wording:
      type: object
      properties:
        release:
          type: string
          title: release
          description: The version of that controller.
        summary:
          type: string
          title: summary
          description: A reply has these two in its Trace instead.
        next_step:
          type: string
          title: next_step
        headline:
          type: string
          title: headline
          description: summary without the outcome. If it is empty, summary is shown.
        form_next_step:
          type: string
          title: form_next_step
          description: next_step with the labels of the web form in place of flags. If it is empty, next_step is shown.
        lead:
          title: lead
          description: A reply has it in its Trace instead.
          $ref: '#/components/schemas/hoptrace.v1.Lead'
      title: Wording
      additionalProperties: false
      description: Wording is the text of a verdict, as the controller that committed it wrote it.
paths:
  /hoptrace.v1.InventoryService/ExportInventory: {}
  /hoptrace.v1.InventoryService/GetVM:
    post:
      tags:
        - InventoryService
      summary: GetVM
      operationId: InventoryService_GetVM
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/hoptrace.v1.GetVMRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/hoptrace.v1.GetVMResponse'
  /hoptrace.v1.InventoryService/ImportInventory: {}
  /hoptrace.v1.InventoryService/ListSwitchTenants:
    post:
      tags:
        - InventoryService
      summary: ListSwitchTenants
      description: ListSwitchTenants returns the tenants and the NICs that depend on a switch.
      operationId: InventoryService_ListSwitchTenants
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/hoptrace.v1.ListSwitchTenantsRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/hoptrace.v1.ListSwitchTenantsResponse'
  /hoptrace.v1.InventoryService/UpdateInventory:
    post:
      tags:
        - InventoryService
      summary: UpdateInventory
      description: UpdateInventory adds, replaces and removes single entries, atomically.
      operationId: InventoryService_UpdateInventory
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/hoptrace.v1.UpdateInventoryRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/hoptrace.v1.UpdateInventoryResponse'
  /hoptrace.v1.TraceService/CancelTrace:
    post:
      tags:
        - TraceService
      summary: CancelTrace
      description: CancelTrace asks for the verdict now. It does nothing to a trace that has one.
      operationId: TraceService_CancelTrace
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/hoptrace.v1.CancelTraceRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/hoptrace.v1.CancelTraceResponse'
  /hoptrace.v1.TraceService/CheckSwitches:
    post:
      tags:
        - TraceService
      summary: CheckSwitches
      description: CheckSwitches says which switches can be traced, and for the others why not and what to change.
      operationId: TraceService_CheckSwitches
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/hoptrace.v1.CheckSwitchesRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/hoptrace.v1.CheckSwitchesResponse'
  /hoptrace.v1.TraceService/CreateTrace:
    post:
      tags:
        - TraceService
      summary: CreateTrace
      description: CreateTrace returns after the trace is durable.
      operationId: TraceService_CreateTrace
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/hoptrace.v1.CreateTraceRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/hoptrace.v1.CreateTraceResponse'
  /hoptrace.v1.TraceService/CreateTraces:
    post:
      tags:
        - TraceService
      summary: CreateTraces
      description: CreateTraces is CreateTrace for up to 256 requests. Each succeeds or fails by itself.
      operationId: TraceService_CreateTraces
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/hoptrace.v1.CreateTracesRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/hoptrace.v1.CreateTracesResponse'
  /hoptrace.v1.TraceService/GetStatus:
    post:
      tags:
        - TraceService
      summary: GetStatus
      operationId: TraceService_GetStatus
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/hoptrace.v1.GetStatusRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/hoptrace.v1.GetStatusResponse'
  /hoptrace.v1.TraceService/GetTrace:
    post:
      tags:
        - TraceService
      summary: GetTrace
      operationId: TraceService_GetTrace
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/hoptrace.v1.GetTraceRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/hoptrace.v1.GetTraceResponse'
  /hoptrace.v1.TraceService/ListDrops:
    post:
      tags:
        - TraceService
      summary: ListDrops
      description: ListDrops reads the counts of dropped packets that the switches keep for a day.
      operationId: TraceService_ListDrops
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/hoptrace.v1.ListDropsRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/hoptrace.v1.ListDropsResponse'
  /hoptrace.v1.TraceService/ListIncidents:
    post:
      tags:
        - TraceService
      summary: ListIncidents
      description: ListIncidents groups recent verdicts by the loss site that they name.
      operationId: TraceService_ListIncidents
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/hoptrace.v1.ListIncidentsRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/hoptrace.v1.ListIncidentsResponse'
  /hoptrace.v1.TraceService/ListTraces:
    post:
      tags:
        - TraceService
      summary: ListTraces
      description: ListTraces returns the newest traces first.
      operationId: TraceService_ListTraces
      parameters:
        - name: Connect-Protocol-Version
          in: header
          required: true
          schema:
            $ref: '#/components/schemas/connect-protocol-version'
        - name: Connect-Timeout-Ms
          in: header
          schema:
            $ref: '#/components/schemas/connect-timeout-header'
      requestBody:
        content:
          application/json:
            schema:
              $ref: '#/components/schemas/hoptrace.v1.ListTracesRequest'
        required: true
      responses:
        default:
          description: Error
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/connect.error'
        "200":
          description: Success
          content:
            application/json:
              schema:
                $ref: '#/components/schemas/hoptrace.v1.ListTracesResponse'
  /hoptrace.v1.TraceService/WatchTrace: {}
  /hoptrace.v1.TraceService/WatchVerdicts: {}
tags:
  - name: TraceService
    description: TraceService is the public API. It is served as gRPC and as JSON over HTTP.
  - name: InventoryService
    description: InventoryService maintains the switches, networks and NICs that requests are resolved against.
