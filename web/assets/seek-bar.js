/** @import {MediaTimeRange} from "media-chrome" */
/** @import {Title} from "./types.js" */
import { findChapterName, showChapters } from "./chapters.js";
import { video } from "./controls.js";
import { findCueIndex } from "./cues.js";
import { getElement, setTexts } from "./dom.js";
import { formatClock } from "./format.js";
import { Storyboard } from "./storyboard.js";

// A keyframe that is further back would make the positions after it unreachable.
const MAX_SNAP_SECONDS = 12;
const KEY_STEP_SECONDS = 5;
// Presses of a key within this time make one seek.
const KEY_RELEASE_DELAY_MS = 400;

const bar = /** @type {MediaTimeRange} */ (getElement("seek-bar"));
const preview = getElement("preview");
const image = /** @type {HTMLImageElement} */ (getElement("preview-image"));

/** Shows the picture, time and chapter at a position on the bar, and seeks only on release. media-chrome would seek at each move. */
export class SeekBar {
  /** @type {number | undefined} The position that the preview shows. */
  #position;
  /** @type {"pointer" | "key" | undefined} The input that is down. */
  #activeInput;
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #releaseTimer;
  #hasRequestedCues = false;
  #title;
  #requestOptions;
  #storyboard;
  #seekToKeyframe;

  /**
   * @param {Title} title
   * @param {{signal: AbortSignal, token?: string}} requestOptions The signal ends the use of the bar for title.
   * @param {(time: number) => void} seekToKeyframe
   */
  constructor(title, requestOptions, seekToKeyframe) {
    const { signal } = requestOptions;
    this.#title = title;
    this.#requestOptions = requestOptions;
    this.#seekToKeyframe = seekToKeyframe;
    this.#storyboard = title.storyboard_url ?
      new Storyboard(title.storyboard_url, requestOptions, () => this.#drawPreview()) : undefined;
    video.addEventListener("loadeddata", () => this.#loadCues(), { signal });
    bar.addEventListener("pointerenter", () => this.#loadCues(), { signal });
    bar.addEventListener("pointerdown", (event) => this.#followPointer(event), { signal });
    bar.addEventListener("pointerleave", () => this.#activeInput || this.#cancelSeek(), { signal });
    addEventListener("pointermove", (event) => this.#followPointer(event), { signal });
    addEventListener("pointerup", () => this.#activeInput === "pointer" && this.#commitSeek(), { signal });
    addEventListener("pointercancel", () => this.#cancelSeek(), { signal });
    addEventListener("keydown", ({ key }) => key === "Escape" && this.#cancelSeek(), { signal });
    bar.addEventListener("keydown", (event) => this.#followKey(event), { signal });
    for (const type of ["keyup", "focusout"]) {
      bar.addEventListener(type, () => this.#activeInput === "key" && this.#releaseKey(), { signal });
    }
    bar.addEventListener("mediaseekrequest", (event) => this.#deferSeekRequest(/** @type {CustomEvent<number>} */ (event)),
      { signal });
    signal.addEventListener("abort", () => this.#cancelSeek());
  }

  /** The bar works without the cues. After a failure, the next use requests them again. */
  #loadCues() {
    if (this.#hasRequestedCues) return;
    this.#hasRequestedCues = true;
    const path = this.#title.chapters_url;
    Promise.all([this.#storyboard?.loadCues(), path && showChapters(path, this.#requestOptions)])
      .catch(() => (this.#hasRequestedCues = false));
  }

  /** @param {PointerEvent} event */
  #followPointer(event) {
    if (event.type === "pointerdown" && event.button === 0) this.#activeInput = "pointer";
    const isHovering = event.buttons === 0 && bar.contains(/** @type {Node} */ (event.target));
    if (this.#activeInput !== "pointer" && !isHovering) return;
    clearTimeout(this.#releaseTimer);
    this.#showPosition(bar.getPointerRatio(event) * this.#title.duration_s);
  }

  /** An arrow moves to the adjacent preview. @param {KeyboardEvent} event */
  #followKey(event) {
    if (!/^(Arrow|Page|Home|End)/.test(event.key) || event.altKey || event.ctrlKey || event.metaKey) return;
    event.preventDefault();
    clearTimeout(this.#releaseTimer);
    this.#activeInput = "key";
    const [position, duration] = [this.#position ?? video.currentTime, this.#title.duration_s];
    const direction = /Right|Up|End/.test(event.key) ? 1 : -1;
    const cues = this.#storyboard?.cues ?? [];
    const offset = cues[findCueIndex(cues, position) + direction]?.startTime - position;
    const arrowStep = Math.abs(offset) <= 2 * MAX_SNAP_SECONDS ? Math.abs(offset) : KEY_STEP_SECONDS;
    const step = event.key.startsWith("Arrow") ? arrowStep : event.key.startsWith("Page") ? duration / 10 : duration;
    // The sum must not fall just short of a cue.
    this.#showPosition(Math.min(Math.max(position + direction * step + 1e-6, 0), duration));
  }

  #releaseKey() {
    clearTimeout(this.#releaseTimer);
    this.#releaseTimer = setTimeout(() => this.#commitSeek(), KEY_RELEASE_DELAY_MS);
  }

  /** A request without a pointer comes from assistive technology. @param {CustomEvent<number>} event */
  #deferSeekRequest(event) {
    event.stopPropagation();
    if (this.#activeInput === "pointer" || bar.matches(":active, [dragging]")) return;
    this.#activeInput = "key";
    this.#showPosition(event.detail);
    this.#releaseKey();
  }

  /** Returns the time of the previewed keyframe, if a seek to position lands on it. @param {number} position */
  #findKeyframe(position) {
    const cues = this.#storyboard?.cues ?? [];
    const time = cues[Math.max(findCueIndex(cues, position), 0)]?.startTime;
    return Math.abs(position - time) <= MAX_SNAP_SECONDS ? time : undefined;
  }

  #commitSeek() {
    const position = this.#position;
    this.#hidePreview();
    if (position === undefined) return;
    const keyframe = this.#findKeyframe(position);
    if (keyframe === undefined) video.currentTime = position;
    else this.#seekToKeyframe(keyframe);
    this.#moveThumb(video.currentTime);
  }

  #cancelSeek() {
    if (this.#activeInput) this.#moveThumb(video.currentTime);
    this.#hidePreview();
  }

  #hidePreview() {
    clearTimeout(this.#releaseTimer);
    this.#activeInput = this.#position = undefined;
    this.#drawPreview();
  }

  /** @param {number} position */
  #showPosition(position) {
    this.#position = position;
    this.#drawPreview();
    if (this.#activeInput === "key") this.#moveThumb(position);
  }

  /** @param {number} position */
  #moveThumb(position) {
    bar.range.valueAsNumber = position / this.#title.duration_s;
    bar.updateBar();
  }

  #drawPreview() {
    const position = this.#position;
    this.#storyboard?.setPosition(position);
    preview.hidden = position === undefined;
    if (position === undefined) return;
    const time = this.#findKeyframe(position) ?? position;
    const nearest = this.#storyboard?.findImage(time);
    if (nearest && image.src !== nearest.url) image.src = nearest.url;
    image.hidden = !nearest;
    // The picture of another time is blurred.
    image.classList.toggle("approximate", nearest?.time !== time);
    preview.style.setProperty("--ratio", String(position / this.#title.duration_s));
    setTexts({ "preview-time": formatClock(time), "preview-chapter": findChapterName(time) });
  }
}
