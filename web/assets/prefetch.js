// Loads the playlists of a start side by side. hls.js would request them in turn, and only once it has been compiled.
/** @import {default as Hls, Loader, LoaderContext, PlaylistLoaderConstructor} from "hls.js" */
import { sendRequest } from "./api.js";

// After this time hls.js sends its own request, which has its timeouts and its handling of errors.
const PREFETCH_TIMEOUT_MS = 2000;

/** @type {Map<string, Promise<string | undefined>>} */
const textByPath = new Map();

/** Replaces the prefetched playlists. @param {URL[]} urls */
export function prefetchPlaylists(urls) {
  textByPath.clear();
  for (const url of urls) {
    const request = sendRequest(url, { signal: AbortSignal.timeout(PREFETCH_TIMEOUT_MS) });
    textByPath.set(url.pathname, request.then((response) => response.text()).catch(() => undefined));
  }
}

/** Returns a playlist loader that uses each prefetched playlist once. @param {typeof Hls} hlsClass */
export function createPlaylistLoader(hlsClass) {
  return /** @type {PlaylistLoaderConstructor} */ (/** @type {unknown} */ (class extends hlsClass.DefaultConfig.loader {
    /** @param {Parameters<Loader<LoaderContext>["load"]>} parameters */
    async load(...parameters) {
      const [context, , callbacks] = parameters;
      const { pathname } = new URL(context.url);
      const request = textByPath.get(pathname);
      textByPath.delete(pathname);
      this.context = context;
      const data = request && (await request);
      // A loader that was destroyed meanwhile has no context.
      if (!this.context) return;
      if (!data) return super.load(...parameters);
      this.stats.loading.start = this.stats.loading.first = this.stats.loading.end = performance.now();
      callbacks.onSuccess({ url: context.url, data, code: 200 }, this.stats, context, null);
    }
  }));
}
