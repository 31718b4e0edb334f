/** @import {default as Hls, HlsConfig, FragmentLoaderConstructor, Loader, LoaderContext} from "hls.js" */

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
  }
  return {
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
