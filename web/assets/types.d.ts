// The members of the documents in api/openapi.yaml that the browser code reads.

export type Tier = "must" | "soon" | "background";

export interface TitleSummary {
  id: string;
  name: string;
}

export interface TitleList {
  titles: TitleSummary[];
  directories: string[];
  next_cursor: string;
  is_incomplete?: boolean;
}

export interface Title extends TitleSummary {
  version: string;
  duration_s: number;
  playlist_url: string;
  renditions: Track[];
  audio_tracks: Track[];
  subtitle_tracks: Track[];
  original?: Track & { playlist_url: string; audio_tracks: Track[] };
}

export interface Track {
  codec?: string;
  name: string;
  height?: number;
  display_name?: string;
  default?: boolean;
}

/** The names of the tracks that a player loads, such as "720p", "audio-1" and "subtitles-0". */
export interface TrackSelection {
  /** Omitted only for an audio-only title. */
  rendition?: string;
  /** Omitted for the default track. */
  audio?: string;
  subtitles?: string;
}

/** A position in seconds, and the values of the menus. An absent choice is the title's default. */
export interface Bookmark extends TrackSelection {
  position: number;
}

export interface DemandResult {
  ttl_s: number;
  ready_until_s: number;
  windows: { tier: Tier; start_s: number; end_s: number; status: "accepted" | "busy"; retry_after_s?: number }[];
  /** Present while the session waits for admission. Request no segments while it has `retry_after_s`. */
  waiting?: { retry_after_s?: number; offer?: { rendition: string; reason: "original" | "ready" | "cheaper" } };
}

/** The half-open interval of segment indexes [start, end). */
export interface IndexRange {
  start: number;
  end: number;
}

export interface Timeline {
  segment_count: number;
  tracks: TrackTimeline[];
  original?: { name: string; ready: { start_s: number; end_s: number }[] }[];
}

export interface TrackTimeline {
  name: string;
  ready: IndexRange[];
  encoding: IndexRange[];
  demanded: Record<Tier, IndexRange[]>;
}

export type Health = "failing" | "degraded" | "overloaded" | "healthy";

export interface Status {
  health: Health;
  faults: { health: Health; detail: string }[];
  has_scheduler_data: boolean;
  nodes: ClusterNode[];
  worker_slots: number;
  busy_slots: number;
  encode_time_s: Record<Tier | "total" | "wasted", number>;
  must_load: number;
  overdue_count: number;
  waiting_session_count: number;
  must_wait_s: { count: number; p50: number; p99: number; max: number };
  queue_depth: Record<Tier, number>;
  busy_tiers: Tier[];
  hot_titles: (TitleSummary & { viewer_count: number })[];
  gateway: {
    name: string;
    session_count: number;
    bytes_served_total: number;
    watch_time_total_s: number;
    busy_responses_total: number;
    busy_windows_total: Record<Tier, number>;
  };
  store: { time_until_full_s?: number; segment_count: number; fault_tolerance: number; members: StoreMember[] };
}

export interface ClusterNode {
  version?: string;
  name: string;
  role: string;
  healthy: boolean;
  running: boolean;
  detail?: string;
  busy_slots?: number;
}

export interface StoreMember {
  label: string;
  id: number;
  address: string;
  state: string;
  leader: boolean;
  stored_bytes: number;
  disk_used_bytes: number;
  disk_total_bytes: number;
  repair_progress: number;
}

/** An HLS implementation that is attached to a video element. */
export interface PlaybackEngine {
  /** Returns undefined until the engine has chosen a rendition. */
  getTracks(): TrackSelection | undefined;
  /** An empty name selects the automatic rendition. Absent if the browser selects the tracks. */
  selectTrack?(kind: keyof TrackSelection, name: string): void;
  /** `selected` is empty for automatic quality. */
  getRenditions?(): { selected: string; playing?: string; available: (string | undefined)[] };
  /** Returns from offeredRendition to automatic quality. */
  endOffer?(): void;
  /** Continues after onError, and keeps the buffer. */
  resumeLoading?(): void;
  /** Takes `ready_until_s` of the tracks that getTracks returns. */
  reportReadiness?(readyUntil: number): void;
  close(): void;
}

export interface PlaybackOptions {
  title: Title;
  playlistUrl: string;
  start: Bookmark;
  /** Plays in place of automatic quality. */
  offeredRendition?: string;
  /** A playlist without the original is a transient error. */
  requiresOriginal: boolean;
  onTrackChange(kind: keyof TrackSelection): void;
  /** Called when damaged subtitles have been turned off. */
  onSubtitleError(error: Error): void;
  /** Called when loading has stopped. Buffered media can still play. */
  onError(error: Error): void;
}
