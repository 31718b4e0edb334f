/** The root of the gateway that served this module, which can have a proxy's path prefix. */
export const GATEWAY_URL = new URL("..", import.meta.url).href;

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
  return new URL(url.pathname.replace(/\/$/, "") + path.replace(/^[^?]*(?=\/v1\/titles\/[^/]+\/[^/]+\.m3u8)/, ""), url);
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

/** @param {number} status An HTTP status code. */
export const isTransientStatus = (status) => status >= 500 || status === 408 || status === 429;
