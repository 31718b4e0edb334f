/** The root of the gateway that served this module, which can have a proxy's path prefix. */
export const GATEWAY_URL = new URL("..", import.meta.url).href;

// A gateway answers or refuses within 8 s.
const REQUEST_TIMEOUT_MS = 10_000;

/** An error response of a gateway. `code` is the member of its problem document, or "" if a proxy answered. */
export class ProblemError extends Error {
  /**
   * @param {number} status
   * @param {{code?: string, detail?: string, waiting?: boolean}} problem
   */
  constructor(status, problem) {
    super(problem.detail ?? `the server answered with HTTP status ${status}`);
    this.status = status;
    this.code = problem.code ?? "";
    this.isWaiting = Boolean(problem.waiting);
  }
}

/**
 * Returns the URL of an API path below the root of a gateway.
 * @param {string} path It starts with "/v1/". A title's `playlist_url` has a proxy's prefix before that, if the proxy has stated it.
 * @param {string} [gatewayUrl]
 */
export function resolveApiUrl(path, gatewayUrl = GATEWAY_URL) {
  const url = new URL(gatewayUrl);
  return new URL(url.pathname.replace(/\/$/, "") + path.replace(/^[^?]*(?=\/v1\/titles\/[^/]+\/[^/]+\.(m3u8|vtt|jpg))/, ""), url);
}

/**
 * Returns the URL of the playlist of track, with the query of the multivariant playlist.
 * @param {{name: string, init_url?: string}} track
 * @param {string} playlistUrl
 */
export function buildMediaPlaylistUrl({ name, init_url: initPath = "" }, playlistUrl) {
  return new URL(`${initPath.split("/").at(-3)}/${name}/playlist.m3u8${new URL(playlistUrl).search}`, playlistUrl);
}

/**
 * Sends a request to a gateway. Rejects with a ProblemError unless the status is 2xx.
 * @param {string | URL} url
 * @param {RequestInit & {token?: string}} options
 */
export async function sendRequest(url, { token, ...options } = {}) {
  const headers = new Headers(options.body ? { "Content-Type": "application/json" } : {});
  if (token) headers.set("Authorization", `Bearer ${token}`);
  const response = await fetch(url, { ...options, headers });
  if (!response.ok) throw new ProblemError(response.status, await response.json().catch(() => ({})));
  return response;
}

/**
 * Returns the document at an API path of the gateway that served this module.
 * @param {string} path
 * @param {{signal: AbortSignal, token?: string}} options
 */
export async function fetchJson(path, { signal, token }) {
  const timeoutSignal = AbortSignal.any([signal, AbortSignal.timeout(REQUEST_TIMEOUT_MS)]);
  return (await sendRequest(resolveApiUrl(path), { token, signal: timeoutSignal })).json();
}

/** @param {number} status An HTTP status code. */
export const isTransientStatus = (status) => status >= 500 || status === 408 || status === 429;
