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

/** Sends the requests about one volume. None reaches another volume that takes its name. */
export class VolumeClient {
  /** @type {Promise<string> | undefined} */
  #id;

  /**
   * @param {string} name
   * @param {string} [id] Without it, the first request resolves `name`.
   */
  constructor(name, id) {
    this.name = name;
    this.#id = id === undefined ? undefined : Promise.resolve(id);
  }

  /**
   * @param {string[]} segments follow the volume's path.
   * @param {Record<string, string>} query
   * @param {RequestInit} options
   */
  async sendRequest(segments, query = {}, options = {}) {
    this.#id ??= sendRequest(buildVolumePath(this.name)).then(
      (response) => response.headers.get("mirrorvol-volume-id") ?? "",
      (error) => {
        this.#id = undefined;
        throw error;
      },
    );
    const headers = { "if-match": `"${await this.#id}"` };
    return sendRequest(buildVolumePath(this.name, ...segments), query, { ...options, headers });
  }

  /**
   * @template T
   * @param {string[]} segments
   * @returns {Promise<T>}
   */
  async fetchJson(...segments) {
    return (await this.sendRequest(segments)).json();
  }
}

/** @param {string[]} segments start with the volume's name. */
export function buildVolumePath(...segments) {
  return ["volumes", ...segments].map(encodeURIComponent).join("/");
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
    cache: "no-store",
    signal: AbortSignal.timeout(TIMEOUT_MILLIS),
    ...options,
    headers: { ...options.headers, authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}` },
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
