/** @import {default as Hls, CapLevelController, HlsConfig, FragmentLoaderConstructor, Loader, LoaderContext} from "hls.js" */
import { findLevel } from "./hls-tracks.js";

/**
 * Returns the hls.js settings for segments that are encoded on demand. journal/web-player.md has the measurements.
 * @param {typeof Hls} hlsClass
 * @returns {Partial<HlsConfig>}
 */
export function createHlsConfig(hlsClass) {
  /**
   * Starts the clock of a download at its response headers. A gateway sends them when the encode has ended.
   * hls.js would count that wait as transfer time and switch to a lower rendition, which is another cold encode.
   */
  class TransferTimeLoader extends hlsClass.DefaultConfig.loader {
    /** @param {Parameters<Loader<LoaderContext>["load"]>} parameters */
    load(...parameters) {
      super.load(...parameters);
      const { loading } = this.stats;
      Object.defineProperty(loading, "start", { get: () => loading.first || performance.now(), set() {} });
    }

    /** Replaces the request, as a retry does. hls.js sees one load, so it does not choose a rendition again. */
    repeatRequest() {
      const loader = /** @type {{abortInternal(): void, loadInternal(): void}} */ (/** @type {unknown} */ (this));
      loader.abortInternal();
      loader.loadInternal();
    }
  }
  /** Caps the level at the original, whatever the size of the element: it needs no encode, and no rendition is better. */
  class OriginalCapController extends /** @type {typeof CapLevelController} */ (hlsClass.DefaultConfig.capLevelController) {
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
  }
  return {
    capLevelController: OriginalCapController,
    fLoader: /** @type {FragmentLoaderConstructor} */ (/** @type {unknown} */ (TransferTimeLoader)),
    // The bandwidth test starts on the lowest rendition, so the start would wait for two cold renditions.
    testBandwidth: false,
    startLevel: -1,
    abrEwmaDefaultEstimate: 20_000_000,
    capLevelToPlayerSize: true,
    // Requests stay within the soon window.
    maxMaxBufferLength: 30,
  };
}
