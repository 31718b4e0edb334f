import { resolveApiUrl, sendRequest } from "./api.js";
import { fetchCues, findCueIndex } from "./cues.js";
import { isTransientError } from "./errors.js";

// With one request for the image under the pointer, two of the six connections of HTTP/1.1 remain for playback.
const MAX_COARSE_REQUEST_COUNT = 3;
const RETRY_DELAY_MS = 2000;

/** Loads the images of a title's keyframes: the one under the pointer, and a coarse set from the nearest on. */
export class Storyboard {
  /** @type {VTTCue[]} Each starts at the keyframe that its image shows. */
  cues = [];
  /** @type {VTTCue[]} */
  #coarseCues = [];
  /** @type {Map<number, string>} The object URLs of the loaded images, by the start of their cues. */
  #imageUrls = new Map();
  /** @type {Set<number>} The starts of the cues whose images are loaded, loading or unavailable. */
  #requestedTimes = new Set();
  /** @type {number | undefined} */
  #position;
  #hasFineRequest = false;
  #coarseRequestCount = 0;
  #url;
  #requestOptions;
  #onChange;

  /**
   * @param {string} path The `storyboard_url` of the title.
   * @param {{signal: AbortSignal, token?: string}} requestOptions
   * @param {() => void} onChange Called when cues or an image have arrived.
   */
  constructor(path, requestOptions, onChange) {
    this.#url = resolveApiUrl(path);
    this.#requestOptions = requestOptions;
    this.#onChange = onChange;
    requestOptions.signal.addEventListener("abort", () => this.#imageUrls.forEach((url) => URL.revokeObjectURL(url)));
  }

  async loadCues() {
    const urls = [this.#url, new URL("?level=coarse", this.#url)];
    [this.cues, this.#coarseCues] = await Promise.all(urls.map((url) => fetchCues(url, this.#requestOptions)));
    this.#onChange();
  }

  /** Returns the loaded image that is nearest to time, and the time of its frame. @param {number} time */
  findImage(time) {
    const [nearest] = [...this.#imageUrls].sort(([left], [right]) => Math.abs(left - time) - Math.abs(right - time));
    return nearest && { time: nearest[0], url: nearest[1] };
  }

  /** Loads the images around position, or stops after the current requests if it is undefined. @param {number} [position] */
  setPosition(position) {
    this.#position = position;
    if (position === undefined || this.#requestOptions.signal.aborted) return;
    const isMissing = (/** @type {VTTCue} */ { startTime }) => !this.#requestedTimes.has(startTime);
    const cue = this.cues[Math.max(findCueIndex(this.cues, position), 0)];
    if (cue && isMissing(cue) && !this.#hasFineRequest) {
      this.#hasFineRequest = true;
      this.#loadImage(cue, () => (this.#hasFineRequest = false));
    }
    // The first image would otherwise share the workers with the coarse set.
    if (this.#hasFineRequest && this.#imageUrls.size === 0) return;
    const measureDistance = (/** @type {VTTCue} */ { startTime }) => Math.abs(startTime - position);
    const missing = this.#coarseCues.filter(isMissing).sort((left, right) => measureDistance(left) - measureDistance(right));
    for (const coarseCue of missing.slice(0, MAX_COARSE_REQUEST_COUNT - this.#coarseRequestCount)) {
      this.#coarseRequestCount++;
      this.#loadImage(coarseCue, () => this.#coarseRequestCount--);
    }
  }

  /**
   * @param {VTTCue} cue
   * @param {() => void} onEnd
   */
  async #loadImage({ startTime, text }, onEnd) {
    this.#requestedTimes.add(startTime);
    try {
      const image = await (await sendRequest(new URL(text, this.#url), this.#requestOptions)).blob();
      this.#imageUrls.set(startTime, URL.createObjectURL(image));
      this.#onChange();
    } catch (error) {
      // The request keeps its slot during the delay, which limits the rate of requests to a busy cluster.
      if (isTransientError(error)) {
        await new Promise((resolve) => setTimeout(resolve, RETRY_DELAY_MS));
        this.#requestedTimes.delete(startTime);
      }
    }
    onEnd();
    this.setPosition(this.#position);
  }
}
