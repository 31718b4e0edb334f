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
}

export interface Title extends TitleSummary {
  version: string;
  duration_s: number;
  playlist_url: string;
  poster_url?: string;
  storyboard_url?: string;
  chapters_url?: string;
  renditions: Track[];
  audio_tracks: Track[];
  subtitle_tracks: Track[];
  bitmap_subtitle_tracks?: (Track & { renditions: Track[] })[];
  original?: Track & { playlist_url: string; audio_tracks: Track[] };
}

export interface Track {
  codec?: string;
  name: string;
  width?: number;
  height?: number;
  init_url?: string;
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
  /** Playback pauses there, unless it is 0. */
  endPosition: number;
}

/** The increments since the report with the previous number, in wall seconds. */
export interface Experience {
  number: number;
  startup_s?: number;
  seeks_s: number[];
  stall_count: number;
  stall_s: number;
  play_s: number;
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

export interface Distribution { count: number; p50: number; p99: number; max: number }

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
  must_wait_s: Distribution;
  experience: { startup_s: Distribution; seek_s: Distribution; stall_count: number; stall_s: number; play_s: number; rebuffer_ratio: number };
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
  store: { time_until_full_s?: number; growth_unknown?: boolean; segment_count: number; fault_tolerance: number; members: StoreMember[] };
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
  disk_state?: "full" | "nearly full";
  disk_used_bytes: number;
  disk_total_bytes: number;
  repair_progress: number;
}

/** An HLS implementation that is attached to a video element. */
export interface PlaybackEngine {
  /** getTracks never has a result. The player then states no demand, and the gateway follows its requests. */
  hidesTracks?: boolean;
  /** Returns undefined until the engine has chosen a rendition. */
  getTracks(): TrackSelection | undefined;
  /** An empty name selects the automatic rendition. Absent if the browser selects the tracks. */
  selectTrack?(kind: keyof TrackSelection, name: string): void;
  /** `selected` is empty for automatic quality. */
  getRenditions?(): { selected: string; playing?: string; available: (string | undefined)[] };
  /** Returns the nearest position at or after a keyframe of the source whose first frame needs no long pre-roll. */
  findSeekTarget?(keyframeTime: number): number;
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
  /** The rendition whose first segment has been demanded. Automatic quality starts on it. */
  firstRendition?: string;
  /** Makes a playlist without the original a transient error. */
  requiresOriginal: boolean;
  onTrackChange(kind: keyof TrackSelection): void;
  /** Called when damaged subtitles have been turned off. */
  onSubtitleError(error: Error): void;
  /** Called when loading has stopped. Buffered media can still play. */
  onError(error: Error): void;
}

/** What differs between the pages that play a title. */
export interface PlaybackHost {
  /** Ends the playback. */
  signal: AbortSignal;
  token?: string;
  /** Playback keeps it up to date. */
  bookmark: Bookmark;
  /** When the viewer asked to play. Without it, the player shows the poster and demands nothing until the viewer does. */
  startTimeMs?: number;
  fetchDocument(path: string, options: { signal: AbortSignal; token?: string }): Promise<Title>;
  describeError(error: unknown): HTMLElement[];
  /** Called for each version of the title. */
  onTitle(title: Title): void;
  onTrackChange?(): void;
  onWaitEnd?(seconds: number): void;
  onStall?(): void;
  onDemandResult?(result: DemandResult): void;
  /** Called at the end of the title, and at the bookmark's endPosition. */
  onEnd?(): void;
  onFailure?(error: unknown): void;
}
