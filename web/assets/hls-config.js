/** @import {default as Hls, CapLevelController, HlsConfig, FragmentLoaderConstructor, Loader, LoaderContext} from "hls.js" */
/** @import {FragmentLoaderContext, LevelDetails, LoaderCallbacks} from "hls.js" */
import { isTransientStatus } from "./api.js";
import { findLevel } from "./hls-tracks.js";

// The delay is up to twice this, so that the retries of all viewers do not coincide.
const MIN_SUBTITLE_RETRY_DELAY_MS = 1000;

/**
 * Returns the hls.js settings for segments that are encoded on demand. journal/web-player.md has the measurements.
 * @param {typeof Hls} hlsClass
 * @param {(request: XMLHttpRequest) => boolean} [dropTrack] Gets a failed request for a segment, and returns true if it has
 *   made hls.js leave that track. hls.js then sees an abort. An error would stop all tracks, and one that is being parsed never resumes.
 * @returns {Partial<HlsConfig>}
 */
export function createHlsConfig(hlsClass, dropTrack) {
  /**
   * Starts the clock of a download at its response headers. A gateway sends them when the encode has ended.
   * hls.js would count that wait as transfer time and switch to a lower rendition, which is another cold encode.
   */
  class TransferTimeLoader extends hlsClass.DefaultConfig.loader {
    /** @param {Parameters<Loader<LoaderContext>["load"]>} parameters */
    load(...parameters) {
      const [context, config, callbacks] = parameters;
      const { frag } = /** @type {FragmentLoaderContext} */ (context);
      const { onError, ...others } = frag.type === "subtitle" ? this.#interceptTransientErrors(callbacks) : callbacks;
      super.load(context, config, {
        ...others,
        onError: (...details) => {
          if (!dropTrack?.(/** @type {XMLHttpRequest} */ (details[2]))) return onError(...details);
          // hls.js would abort the init segment for that of the next track, and thereby the next track's first segment.
          frag.initSegment?.loader?.abort();
          return this.abort();
        },
      });
      const { loading } = this.stats;
      Object.defineProperty(loading, "start", { get: () => loading.first || performance.now(), set() {} });
    }

    /**
     * Reports a timeout or transient error to callbacks as a delayed abort. hls.js then requests the segment
     * for the current position, and keeps loading the other tracks.
     * @param {LoaderCallbacks<LoaderContext>} callbacks
     * @returns {LoaderCallbacks<LoaderContext>}
     */
    #interceptTransientErrors(callbacks) {
      const scheduleAbort = () => setTimeout(() => this.abort(), MIN_SUBTITLE_RETRY_DELAY_MS * (1 + Math.random()));
      return {
        ...callbacks, onTimeout: scheduleAbort,
        onError: (error, ...details) => (!error.code || isTransientStatus(error.code) ? scheduleAbort() : callbacks.onError(error, ...details)),
      };
    }

    /** Replaces the request, as a retry does. hls.js sees one load, so it does not choose a rendition again. */
    repeatRequest() {
      const loader = /** @type {{abortInternal(): void, loadInternal(): void}} */ (/** @type {unknown} */ (this));
      loader.abortInternal();
      loader.loadInternal();
    }
  }
  return {
    capLevelController: createCapController(hlsClass),
    fLoader: /** @type {FragmentLoaderConstructor} */ (/** @type {unknown} */ (TransferTimeLoader)),
    streamController: createStreamController(hlsClass),
    // The bandwidth test starts on the lowest rendition, so the start would wait for two cold renditions.
    testBandwidth: false,
    startLevel: -1,
    abrEwmaDefaultEstimate: 20_000_000,
    capLevelToPlayerSize: true,
    // Requests stay within the soon window.
    maxMaxBufferLength: 30,
  };
}

/**
 * With B-frames, hls.js moves all segments but the first by the reorder delay. That leaves a gap after the first.
 * The result is undefined before hls.js 1.7, whose controller cannot be replaced.
 * @param {typeof Hls} hlsClass
 */
function createStreamController(hlsClass) {
  const { streamController } = hlsClass.DefaultConfig;
  return streamController && class GaplessStreamController extends streamController {
    /**
     * Extends the first segment to the start of the second. hls.js would load nothing after a seek into that gap.
     * @param {number} position
     * @param {LevelDetails} details
     */
    getNextFragment(position, details) {
      const [first, second] = details.fragments;
      if (second && second.start > first.end) first.setDuration(second.start - first.start);
      return super.getNextFragment(position, details);
    }
  };
}

/**
 * Caps the level at the original, whatever the size of the element: it needs no encode, and no rendition is better.
 * @param {typeof Hls} hlsClass
 */
function createCapController(hlsClass) {
  return class OriginalCapController extends /** @type {typeof CapLevelController} */ (hlsClass.DefaultConfig.capLevelController) {
    #player;

    /** @param {Hls} player */
    constructor(player) {
      super(player);
      this.#player = player;
      // hls.js applies a cap only once it has measured the element, which can follow its first choice.
      player.on(hlsClass.Events.MANIFEST_PARSED, () => {
        const level = findLevel(player, "original");
        if (level >= 0) player.autoLevelCapping = level;
      });
    }

    /** @param {number} highestLevel */
    getMaxLevel(highestLevel) {
      const level = findLevel(this.#player, "original");
      return level < 0 ? super.getMaxLevel(highestLevel) : level;
    }
  };
}
