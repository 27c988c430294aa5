// Requests to the controller that served the page. The token stays in this tab's session storage.

const TOKEN_KEY = "operator-token";
const TIMEOUT_MILLIS = 15_000;

export class UnauthorizedError extends Error {}

export function hasToken() {
  return sessionStorage.getItem(TOKEN_KEY) !== null;
}

/** @param {string | null} token */
export function setToken(token) {
  if (token === null) sessionStorage.removeItem(TOKEN_KEY);
  else sessionStorage.setItem(TOKEN_KEY, token);
}

/**
 * Returns a request body, which carries its own content type.
 * @param {object} value
 */
export function encodeJson(value) {
  return new Blob([JSON.stringify(value)], { type: "application/json" });
}

/**
 * @template T
 * @param {string} path
 * @returns {Promise<T>}
 */
export async function fetchJson(path) {
  return (await sendRequest(path)).json();
}

/**
 * Returns a successful response, and throws for any other.
 * @param {string} path
 * @param {Record<string, string>} query Empty values are left out.
 * @param {RequestInit} options A null `signal` removes the timeout.
 */
export async function sendRequest(path, query = {}, options = {}) {
  const parameters = new URLSearchParams(Object.entries(query).filter(([, value]) => value));
  const response = await fetch(`/v1/${path}?${parameters}`, {
    headers: { authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}` },
    cache: "no-store",
    signal: AbortSignal.timeout(TIMEOUT_MILLIS),
    ...options,
  }).catch(() => {
    if (options.method || options.signal === null) {
      throw new Error("The connection to the controller has failed. The status shows the outcome.");
    }
    throw new Error("The controller does not answer. Retrying; another controller's URL may work.");
  });
  if (response.status === 401) throw new UnauthorizedError("The controller refused this token.");
  if (!response.ok) throw new Error((await response.json()).message);
  return response;
}
