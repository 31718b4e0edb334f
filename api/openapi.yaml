openapi: 3.0.3
info:
  title: playhead viewer API
  version: "1"
  description: >-
    HLS playback of titles that are encoded on demand. Any gateway answers any request.
    Every GET also accepts HEAD. docs/api.md lists the error codes and the limits.
security: [{}, {bearerToken: []}, {queryToken: []}]

paths:
  /v1/titles:
    get:
      operationId: listTitles
      summary: List, browse or search titles, or look one up by name. Requires an operator token, unless a directory token or a public directory covers the request.
      parameters:
        - name: limit
          in: query
          description: The most titles in the page. Values above 1000 count as 1000.
          schema: {type: integer, minimum: 1, default: 100}
        - {name: cursor, in: query, description: The next_cursor of the previous page., schema: {type: string}}
        - {name: name, in: query, description: The path of one title within the source., schema: {type: string}}
        - name: directory
          in: query
          description: Selects the subdirectories and then the titles directly in this path, in natural order. The root is "" or "/".
          schema: {type: string}
        - name: listing_id
          in: query
          description: >-
            A random text for one walk of directories. With directory and without q, the page comes from a scan that began after
            the first request with this text, includes empty subdirectories, and is source_unavailable if the directory is unreadable.
          schema: {type: string, maxLength: 64}
        - name: q
          in: query
          description: Selects the titles, at any depth in directory, whose path contains every word, ignoring case and accents.
          schema: {type: string}
      responses:
        "200":
          description: One page. It can be shorter than limit before the end.
          content: {application/json: {schema: {$ref: "#/components/schemas/TitleList"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/titles/{id}:
    get:
      operationId: getTitle
      summary: Describe the current version of a title. The first request waits for its probe.
      parameters:
        - {$ref: "#/components/parameters/id"}
        - {$ref: "#/components/parameters/session"}
        - {name: X-Forwarded-Prefix, in: header, schema: {type: string}, description: "A proxy's path prefix, for the title's URLs."}
      responses:
        "200":
          description: The title.
          content: {application/json: {schema: {$ref: "#/components/schemas/Title"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/titles/{id}/timeline:
    get:
      operationId: getTimeline
      summary: List the segments that are ready, being encoded and demanded. It demands no segment.
      parameters: [{$ref: "#/components/parameters/id"}]
      responses:
        "200":
          description: The timeline of the current version.
          content: {application/json: {schema: {$ref: "#/components/schemas/Timeline"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/titles/{id}/playlist.m3u8:
    get:
      operationId: getMultivariantPlaylist
      summary: Get the multivariant playlist. It creates a session ID if none is given.
      parameters:
        - $ref: "#/components/parameters/id"
        - $ref: "#/components/parameters/session"
        - $ref: "#/components/parameters/min_height"
        - $ref: "#/components/parameters/max_height"
        - $ref: "#/components/parameters/first_height"
        - $ref: "#/components/parameters/max_bitrate"
        - $ref: "#/components/parameters/audio"
      responses:
        "200": {$ref: "#/components/responses/Playlist"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/titles/{id}/original.m3u8:
    get:
      operationId: getOriginalPlaylist
      summary: Get a multivariant playlist with only the original. A title without one answers 404.
      parameters:
        - $ref: "#/components/parameters/id"
        - $ref: "#/components/parameters/session"
        - $ref: "#/components/parameters/min_height"
        - $ref: "#/components/parameters/max_height"
        - $ref: "#/components/parameters/first_height"
        - $ref: "#/components/parameters/max_bitrate"
        - $ref: "#/components/parameters/audio"
      responses: {"200": {$ref: "#/components/responses/Playlist"}, default: {$ref: "#/components/responses/Problem"}}

  /v1/titles/{id}/encoded.m3u8:
    get:
      operationId: getEncodedPlaylist
      summary: Get a multivariant playlist with only the encoded tracks.
      parameters:
        - $ref: "#/components/parameters/id"
        - $ref: "#/components/parameters/session"
        - $ref: "#/components/parameters/min_height"
        - $ref: "#/components/parameters/max_height"
        - $ref: "#/components/parameters/first_height"
        - $ref: "#/components/parameters/max_bitrate"
        - $ref: "#/components/parameters/audio"
      responses: {"200": {$ref: "#/components/responses/Playlist"}, default: {$ref: "#/components/responses/Problem"}}

  /v1/titles/{id}/all.m3u8:
    get:
      operationId: getCompletePlaylist
      summary: Get the multivariant playlist, with the renditions that the original makes redundant.
      parameters:
        - $ref: "#/components/parameters/id"
        - $ref: "#/components/parameters/session"
        - $ref: "#/components/parameters/min_height"
        - $ref: "#/components/parameters/max_height"
        - $ref: "#/components/parameters/first_height"
        - $ref: "#/components/parameters/max_bitrate"
        - $ref: "#/components/parameters/audio"
      responses: {"200": {$ref: "#/components/responses/Playlist"}, default: {$ref: "#/components/responses/Problem"}}

  /v1/titles/{id}/{version}/{track}/playlist.m3u8:
    get:
      operationId: getMediaPlaylist
      summary: Get the media playlist of a track. It lists every segment, ready or not.
      parameters:
        - $ref: "#/components/parameters/id"
        - $ref: "#/components/parameters/version"
        - $ref: "#/components/parameters/track"
        - $ref: "#/components/parameters/session"
      responses:
        "200": {$ref: "#/components/responses/Playlist"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/titles/{id}/{version}/{track}/{file}:
    get:
      operationId: getSegment
      summary: Get a segment. A request for a missing one is demand, and is held for up to 8 s, or 90 s for a stock player.
      parameters:
        - $ref: "#/components/parameters/id"
        - $ref: "#/components/parameters/version"
        - $ref: "#/components/parameters/track"
        - name: file
          in: path
          required: true
          description: The initialization segment, or the segment at INDEX of the media playlist. With a key ID, its ciphertext.
          schema: {type: string, pattern: '^(init\.mp4|[0-9]+(\.[0-9a-f]+)?\.(m4s|vtt))$'}
        - $ref: "#/components/parameters/session"
        - name: player
          in: query
          description: Marks the session as one that has fetched a playlist. Playlists add it to a session ID that the client chose.
          schema: {type: string}
        - name: CMCD
          in: query
          description: Common Media Client Data (CTA-5004). The CMCD headers are read too.
          schema: {type: string}
        - {name: Range, in: header, schema: {type: string}}
        - {name: If-Range, in: header, schema: {type: string}}
        - {name: If-Match, in: header, schema: {type: string}}
        - {name: If-None-Match, in: header, schema: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/Segment"}
        "206": {$ref: "#/components/responses/Segment"}
        "304": {description: If-None-Match lists the ETag.}
        default: {$ref: "#/components/responses/Problem"}

  /v1/titles/{id}/{version}/{track}/keys/{key_id}:
    get:
      operationId: getKey
      summary: Get the AES-128 key that a media playlist names, from a gateway with --encrypt-delivery.
      parameters:
        - $ref: "#/components/parameters/id"
        - $ref: "#/components/parameters/version"
        - $ref: "#/components/parameters/track"
        - {name: key_id, in: path, required: true, schema: {type: string}}
      responses:
        "200":
          description: 16 bytes, which no cache may store.
          content: {application/octet-stream: {schema: {type: string, format: binary}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/sessions/{session_id}/demand:
    put:
      operationId: putDemand
      summary: Replace the demand of a session.
      parameters: [{$ref: "#/components/parameters/session_id"}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Demand"}}}
      responses:
        "200":
          description: The windows after the caps, and what is ready.
          content: {application/json: {schema: {$ref: "#/components/schemas/DemandResult"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/sessions/{session_id}:
    delete:
      operationId: deleteSession
      summary: Withdraw the demand of a session.
      parameters: [{$ref: "#/components/parameters/session_id"}]
      responses:
        "204": {description: The session has no stated demand.}
        default: {$ref: "#/components/responses/Problem"}

  /v1/jobs:
    post:
      operationId: createJob
      summary: Start a durable index or warm job. Requires an operator token.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/JobRequest"}}}
      responses:
        "202":
          description: The job is stored, and continues without the client.
          headers: {Location: {schema: {type: string}}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Job"}}}
        default: {$ref: "#/components/responses/Problem"}
    get:
      operationId: listJobs
      summary: List the running jobs and the 20 that ended last, newest first. Requires an operator token.
      responses:
        "200":
          description: The jobs, without results.
          content: {application/json: {schema: {$ref: "#/components/schemas/JobList"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/jobs/{job_id}:
    parameters: [{name: job_id, in: path, required: true, schema: {type: string}}]
    get:
      operationId: getJob
      summary: Get the progress of a job, and a page of its results. Requires an operator token.
      parameters:
        - {name: cursor, in: query, description: The next_cursor of the previous page., schema: {type: string}}
        - {name: limit, in: query, description: Values above 1000 count as 1000., schema: {type: integer, minimum: 1, default: 1000}}
      responses:
        "200":
          description: The job, with results and next_cursor. A page can be shorter than limit before the end.
          content: {application/json: {schema: {$ref: "#/components/schemas/Job"}}}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: cancelJob
      summary: Cancel a job unless it has ended. Requires an operator token.
      parameters: [{name: erase, in: query, description: Also deletes the job with its results., schema: {type: boolean}}]
      responses:
        "200":
          description: The ended job.
          content: {application/json: {schema: {$ref: "#/components/schemas/Job"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/status:
    get:
      operationId: getStatus
      summary: Get the state of the cluster. Requires an operator token.
      responses:
        "200":
          description: A part that could not be reached is zero, and errors says why.
          content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/explain:
    get:
      operationId: explainPosition
      summary: Say why the segments at a position are or are not ready. Requires an operator token.
      parameters:
        - {name: title, in: query, required: true, description: A title ID., schema: {type: string}}
        - {name: position_s, in: query, required: true, schema: {type: number, minimum: 0}}
      responses:
        "200":
          description: The scheduling state of each track's segment.
          content: {application/json: {schema: {$ref: "#/components/schemas/Explanation"}}}
        default: {$ref: "#/components/responses/Problem"}

components:
  securitySchemes:
    bearerToken: {type: http, scheme: bearer, bearerFormat: JWT, description: Required if the gateway has --token-keys or --token-jwks.}
    queryToken: {type: apiKey, in: query, name: token, description: The same token. Playlists pass it on to their URLs.}

  parameters:
    id: {name: id, in: path, required: true, schema: {type: string}}
    version: {name: version, in: path, required: true, schema: {$ref: "#/components/schemas/Version"}}
    track: {name: track, in: path, required: true, schema: {$ref: "#/components/schemas/TrackName"}}
    session: {name: session, in: query, schema: {$ref: "#/components/schemas/SessionID"}}
    min_height: {name: min_height, in: query, description: Omits lower variants., schema: {$ref: "#/components/schemas/Height"}}
    max_height: {name: max_height, in: query, description: Omits higher variants., schema: {$ref: "#/components/schemas/Height"}}
    first_height:
      {name: first_height, in: query, description: Lists the nearest variant first., schema: {$ref: "#/components/schemas/Height"}}
    max_bitrate:
      {name: max_bitrate, in: query, description: Omits video with a higher peak in bit/s., schema: {type: integer, minimum: 1}}
    audio: {name: audio, in: query, description: Omits the fallback of copied audio., schema: {type: string, enum: [original]}}
    session_id: {name: session_id, in: path, required: true, schema: {$ref: "#/components/schemas/SessionID"}}

  responses:
    Playlist:
      description: An HLS playlist with relative URLs.
      content: {application/vnd.apple.mpegurl: {}}
    Segment:
      description: Verified, immutable bytes.
      headers:
        ETag:
          required: true
          description: The SHA-256 of the whole segment.
          schema: {type: string, pattern: '^"[0-9a-f]{64}"$'}
        Repr-Digest: {required: true, schema: {type: string, pattern: "^sha-256=:.{44}:$"}}
        Cache-Control: {required: true, schema: {type: string, pattern: "^(public|private), .*immutable$"}}
        CMSD-Dynamic: {description: The estimated throughput to a stock player (CTA-5006)., schema: {type: string}}
        Server-Timing:
          description: The milliseconds for which the request waited for an encode.
          schema: {type: string, pattern: '^encode-wait;dur=[0-9.]+$'}
      content: {video/mp4: {}, audio/mp4: {}, text/vtt: {}, multipart/byteranges: {}}
    Problem:
      description: An RFC 9457 problem document. Only a 5xx status is worth a retry.
      headers:
        Retry-After: {description: Seconds. Present with every 5xx status., schema: {type: integer}}
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}

  schemas:
    Height: {type: string, pattern: "^[0-9]+[pP]?$"}
    SessionID: {type: string, minLength: 1, maxLength: 128, description: Chosen by the client. It should be unguessable.}
    Version:
      type: string
      pattern: "^[0-9a-f]{16}([0-9a-f]{8})?$"
      description: The last 8 of 24 digits are the epoch of a store that was restored or moved.
    TrackName: {type: string, pattern: "^((360p|720p|1080p)(-aligned)?|original|(audio|original-audio|subtitles)-[0-9]+)$"}
    Tier: {type: string, enum: [must, soon, background]}

    Problem:
      type: object
      required: [title, status, code, detail]
      properties:
        title: {type: string}
        status: {type: integer}
        detail: {type: string}
        isolated: {type: boolean, description: "This gateway is cut off from the store, the schedulers, the workers or the source. Another gateway can succeed at once."}
        waiting: {type: boolean, description: The session waits for capacity. The response to its demand tells when that ends.}
        code:
          type: string
          enum: [
            invalid_request, invalid_demand, unauthorized, token_expired, forbidden, not_found, title_not_found,
            track_not_found, segment_not_found, job_not_found, method_not_allowed, version_gone, precondition_failed,
            request_too_large, range_not_satisfiable, wrong_key, source_damaged, unsupported_media, internal,
            source_archived, source_unavailable, busy, store_full]

    JobRequest:
      type: object
      required: [kind, titles]
      properties:
        id: {type: string, pattern: "^[0-9a-fA-F]{16}$", description: A random ID. A repeated request returns the job of the first.}
        kind: {type: string, enum: [index, warm]}
        titles: {type: array, minItems: 1, items: {type: string}, description: IDs of titles or directories. "/" is the whole source.}
        exclude: {type: array, maxItems: 1000, items: {type: string}, description: Paths or patterns that directories omit.}
        force: {type: boolean, description: "For index: reads indexed titles again."}
        start_s: {type: number, minimum: 0, description: "For warm, as are the following."}
        end_s: {type: number, minimum: 0, description: The default is the end of each title.}
        renditions:
          type: array
          description: The default is the tracks of the default playlist.
          items: {type: string, enum: [360p, 720p, 1080p, all]}
        slow: {type: boolean, description: Selects the slow titles. The job indexes titles to find them.}
        without_original: {type: boolean, description: "Selects the titles without an original. With slow, both sets."}

    JobList:
      type: object
      required: [jobs]
      properties: {jobs: {type: array, items: {$ref: "#/components/schemas/Job"}}}

    Job:
      type: object
      required: [id, kind, state, created_at, title_count, is_listed, result_count, status_counts]
      properties:
        id: {type: string}
        kind: {type: string, enum: [index, warm]}
        state: {type: string, enum: [running, finished, cancelled], description: A finished job has a result for every title.}
        first_title: {type: string}
        detail: {type: string, description: What a running job waits for.}
        created_at: {type: string, format: date-time}
        title_count: {type: integer, description: It grows until is_listed.}
        is_listed: {type: boolean}
        result_count: {type: integer}
        status_counts: {type: object, additionalProperties: {type: integer}}
        segment_count: {type: integer, description: Of the titles that a warm job has started.}
        ready_segment_count: {type: integer}
        results:
          type: array
          description: One for each title, and for each directory that could not be listed, in the order of their completion.
          items:
            type: object
            required: [id, name, status, detail, has_original, is_slow]
            properties:
              id: {type: string}
              name: {type: string}
              status: {type: string, enum: [ok, damaged, unsupported, failed, skipped], description: Only a warm job skips titles.}
              detail: {type: string, description: Untrusted text.}
              has_original: {type: boolean}
              is_slow: {type: boolean, description: False for a title that is not indexed.}
        next_cursor: {type: string, description: Empty once the job has ended and has no further result.}

    TitleList:
      type: object
      required: [titles, directories, next_cursor]
      properties:
        titles:
          type: array
          items: {type: object, required: [id, name], properties: {id: {type: string}, name: {type: string}}}
        directories:
          type: array
          description: >-
            Paths of subdirectories, for the parameter directory. They count toward limit.
            A byte that is not UTF-8 appears as U+FFFD and two hexadecimal digits.
          items: {type: string}
        next_cursor: {type: string, description: Empty after the last page.}
        is_incomplete: {type: boolean, description: "Present if a search covers an unavailable directory, whose titles can be missing."}

    Title:
      type: object
      required: [id, name, version, duration_s, playlist_url, renditions, audio_tracks, subtitle_tracks, is_indexed]
      properties:
        id: {type: string}
        name: {type: string}
        version: {$ref: "#/components/schemas/Version"}
        duration_s: {type: number}
        playlist_url: {type: string}
        is_indexed: {type: boolean, description: "The whole source has been read and recorded, without finding damage."}
        renditions: {type: array, description: "Video tracks, lowest first.", items: {$ref: "#/components/schemas/Track"}}
        audio_tracks: {type: array, items: {$ref: "#/components/schemas/Track"}}
        subtitle_tracks: {type: array, items: {$ref: "#/components/schemas/Track"}}
        original:
          description: The source's own video, cut at its keyframes. Absent if the video must be encoded.
          type: object
          required: [name, codecs, playlist_url, segment_count, segment_url_template, audio_tracks]
          properties:
            name: {type: string, enum: [original]}
            codecs: {type: string, description: The RFC 6381 codec of the video. A client that lacks it must play a rendition.}
            playlist_url: {type: string, description: A multivariant playlist. Its media playlist has the times of the segments.}
            segment_count: {type: integer}
            segment_url_template: {type: string, pattern: '^/.*\{index\}'}
            init_url: {type: string}
            codec: {type: string}
            bits_per_second: {type: integer}
            width: {type: integer}
            height: {type: integer}
            audio_tracks:
              type: array
              description: The title's audio tracks, each replaced by its copy if it has one.
              items: {$ref: "#/components/schemas/Track"}
        warnings:
          type: array
          description: The streams and subtitle files that have no track, each with its cause. Untrusted text.
          items: {type: string}

    Track:
      type: object
      required: [name, segment_count, segment_url_template]
      properties:
        name: {$ref: "#/components/schemas/TrackName"}
        segment_count: {type: integer}
        segment_url_template: {type: string, pattern: '^/.*\{index\}'}
        init_url: {type: string}
        codec: {type: string}
        bits_per_second: {type: integer}
        width: {type: integer}
        height: {type: integer}
        language: {type: string}
        label: {type: string, description: Untrusted text from the source file.}
        display_name: {type: string, description: The distinct name of an audio or subtitle track in the playlist. Untrusted text.}
        default: {type: boolean}
        forced: {type: boolean, description: Subtitles that cover only foreign speech and signs.}
        commentary: {type: boolean}
        description: {type: boolean, description: The track describes the picture.}
        hearing_impaired: {type: boolean}

    Demand:
      type: object
      required: [title, position_s]
      properties:
        title: {type: string, description: A title ID.}
        rendition: {type: string, description: A video track. Omitted only for an audio-only title.}
        audio: {type: string, description: An audio track other than the default one.}
        subtitles: {type: string, description: A subtitle track.}
        position_s: {type: number, minimum: 0}
        rate: {type: number, minimum: 0, maximum: 16, default: 1, description: 0 is a pause. Rates above 4 count as 4.}
        sequence: {type: integer, minimum: 0, description: A statement with a lower value than a recent one is ignored.}
        windows:
          type: array
          maxItems: 32
          description: Omitted for the default windows. An empty array demands nothing.
          items:
            type: object
            required: [tier, start_s, end_s]
            properties:
              tier: {$ref: "#/components/schemas/Tier"}
              start_s: {type: number, minimum: 0}
              end_s: {type: number, minimum: 0}

    DemandResult:
      type: object
      required: [ttl_s, ready_until_s, windows]
      properties:
        ttl_s: {type: number}
        ready_until_s: {type: number, description: Equal to position_s if the segment at the position is missing.}
        version: {$ref: "#/components/schemas/Version"}
        stale: {type: boolean, description: The statement was ignored because of its sequence.}
        prefers_other_gateway:
          type: boolean
          description: This gateway is slow or full, and many others are not. A client that knows another one should move there.
        waiting:
          type: object
          description: Present while the session waits for admission. Restating the demand keeps its turn.
          properties:
            retry_after_s: {type: number, description: "When to restate the demand. While it is present, request no segments."}
            offer:
              type: object
              description: A rendition that would play sooner. Stating demand for it takes the offer.
              required: [rendition, reason]
              properties: {rendition: {type: string}, reason: {type: string, enum: [original, ready, cheaper]}}
        windows:
          type: array
          items:
            type: object
            required: [tier, start_s, end_s, status]
            properties:
              tier: {$ref: "#/components/schemas/Tier"}
              start_s: {type: number}
              end_s: {type: number}
              status: {type: string, enum: [accepted, busy]}
              retry_after_s: {type: number}

    Timeline:
      type: object
      required: [version, segment_count, tracks]
      properties:
        version: {$ref: "#/components/schemas/Version"}
        segment_count: {type: integer}
        original:
          type: array
          description: The copied tracks.
          items:
            type: object
            required: [name, ready]
            properties:
              name: {$ref: "#/components/schemas/TrackName"}
              ready:
                type: array
                items:
                  type: object
                  required: [start, end, start_s, end_s]
                  properties: {start: {type: integer}, end: {type: integer}, start_s: {type: number}, end_s: {type: number}}
        tracks:
          type: array
          items:
            type: object
            required: [name, ready, encoding, demanded]
            properties:
              name: {$ref: "#/components/schemas/TrackName"}
              ready: {$ref: "#/components/schemas/IndexRanges"}
              encoding: {$ref: "#/components/schemas/IndexRanges"}
              demanded:
                type: object
                required: [must, soon, background]
                properties:
                  must: {$ref: "#/components/schemas/IndexRanges"}
                  soon: {$ref: "#/components/schemas/IndexRanges"}
                  background: {$ref: "#/components/schemas/IndexRanges"}

    IndexRanges:
      type: array
      description: Half-open intervals of segment indexes.
      items: {type: object, required: [start, end], properties: {start: {type: integer}, end: {type: integer}}}

    CountByTier:
      type: object
      properties: {must: {type: integer}, soon: {type: integer}, background: {type: integer}}

    Status:
      type: object
      required: [health, faults, nodes, worker_slots, busy_slots, encoder, encode_time_s, must_load, gateway, store, errors]
      properties:
        health: {type: string, enum: [failing, degraded, overloaded, healthy], description: That of the first fault.}
        faults:
          type: array
          description: Everything that is wrong, worst first.
          items:
            type: object
            properties: {health: {type: string, enum: [failing, degraded, overloaded]}, detail: {type: string}}
        has_scheduler_data: {type: boolean, description: "If false, the figures from worker_slots to hot_titles are unknown."}
        nodes: {type: array, items: {$ref: "#/components/schemas/Node"}}
        worker_slots: {type: integer}
        busy_slots: {type: integer}
        encoder:
          type: object
          properties:
            name: {type: string}
            fake_cost_s: {type: number}
            fake_segment_bytes: {type: integer}
            fake_slow_ratio: {type: number}
            fake_gops_s: {type: array, items: {type: number}}
            fake_deterministic: {type: boolean}
        encode_time_s:
          type: object
          description: Slot time since the schedulers started. Cancelled, failed and duplicate encodes are wasted.
          properties:
            must: {type: number}
            soon: {type: number}
            background: {type: number}
            total: {type: number}
            wasted: {type: number}
        must_load: {type: number, description: Recent must work and that of waiting sessions over worker capacity.}
        waiting_session_count: {type: integer, description: Sessions on all gateways that wait for admission.}
        admission_limit: {type: string, enum: [workers, store, source, gateways], description: The capacity that they wait for.}
        overdue_count: {type: integer, description: Must segments that are still missing after 3 s.}
        must_wait_s:
          type: object
          description: Cold must waits of the last 30 s. An unfinished or abandoned wait counts once it has passed 3 s.
          properties:
            count: {type: integer}
            p50: {type: number}
            p99: {type: number}
            p999: {type: number}
            max: {type: number}
        queue_depth: {$ref: "#/components/schemas/CountByTier"}
        busy_tiers: {type: array, items: {$ref: "#/components/schemas/Tier"}}
        hot_titles:
          type: array
          items: {type: object, properties: {id: {type: string}, name: {type: string}, viewer_count: {type: integer}}}
        damaged_titles:
          description: The titles in which workers have met damage within a day, latest first. Each scheduler keeps 1,000, in memory.
          type: array
          items: {type: object, properties: {id: {type: string}, name: {type: string}, detail: {type: string}, age_s: {type: number}}}
        gateway: {$ref: "#/components/schemas/GatewayStatus"}
        store: {$ref: "#/components/schemas/StoreStatus"}
        errors: {type: array, items: {type: string}}

    Node:
      type: object
      required: [name, role, healthy]
      properties:
        name: {type: string}
        role: {type: string, enum: [gateway, scheduler, worker, store]}
        address: {type: string}
        version: {type: string}
        healthy: {type: boolean}
        running: {type: boolean, description: "The node answers, even if it is not healthy."}
        detail: {type: string}
        slots: {type: integer}
        busy_slots: {type: integer}

    GatewayStatus:
      type: object
      description: The gateway that answered. Totals count from its start.
      properties:
        name: {type: string}
        session_count: {type: integer}
        held_request_count: {type: integer}
        cache_bytes: {type: integer}
        segments_served_total: {type: integer}
        bytes_served_total: {type: integer}
        watch_time_total_s: {type: integer, description: "Time for which playheads, stated or estimated, have advanced."}
        store_reads_total: {type: integer}
        busy_responses_total: {type: integer}
        busy_windows_total: {$ref: "#/components/schemas/CountByTier"}

    StoreStatus:
      type: object
      properties:
        writable: {type: boolean}
        waiting_for: {type: string}
        advice: {type: array, items: {type: string}}
        warnings: {type: array, items: {type: string}, description: Zones that hold more than a minority of the members.}
        segment_count: {type: integer}
        time_until_full_s: {type: number, description: From the growth of up to an hour. Absent if no member is growing or the cold tier is writable.}
        growth_unknown: {type: boolean, description: "The gateway started within the hour, and has seen no growth since."}
        cold_tier:
          type: object
          description: Absent if the store has none.
          properties:
            writable: {type: boolean}
            segment_count: {type: integer}
            pack_count: {type: integer}
            stored_bytes: {type: integer}
        fault_tolerance: {type: integer}
        members:
          type: array
          items:
            type: object
            properties:
              id: {type: integer}
              label: {type: string, description: "ID and address, as faults give them."}
              version: {type: string}
              zone: {type: string}
              name: {type: string}
              address: {type: string}
              state: {type: string, enum: [healthy, repairing, recovering, draining, unreachable, lost]}
              leader: {type: boolean}
              stored_bytes: {type: integer}
              disk_state: {type: string, enum: [full, nearly full], description: Absent below 90%.}
              disk_used_bytes: {type: integer}
              disk_total_bytes: {type: integer}
              repair_progress: {type: number}

    Explanation:
      type: object
      required: [title, version, index, segments]
      properties:
        title: {type: string}
        version: {$ref: "#/components/schemas/Version"}
        index: {type: integer}
        original:
          type: array
          description: The copied tracks, and those that cannot be copied.
          items:
            type: object
            required: [track, state]
            properties:
              track: {$ref: "#/components/schemas/TrackName"}
              state: {type: string, enum: [ready, scanning, undemanded, ineligible]}
              index: {type: integer}
              reason: {type: string, description: Why the track is ineligible.}
        segments:
          type: array
          items:
            type: object
            required: [track, state]
            properties:
              track: {$ref: "#/components/schemas/TrackName"}
              state: {type: string, enum: [ready, encoding, scanning, queued, failed, undemanded]}
              scheduler: {type: string}
              tier: {$ref: "#/components/schemas/Tier"}
              viewer_count: {type: integer}
              deadline_s: {type: number, description: Negative when the segment is overdue.}
              rank: {type: integer, description: The number of queued segments that come first.}
              claims:
                type: array
                items: {type: object, properties: {worker: {type: string}, age_s: {type: number}}}
              failure: {type: string}
              advice: {type: string, description: "The worker size needed, if no worker can encode the segment in time."}
