import { html, note, put } from "./dom.js";
import { place, remember } from "./place.js";

/** The API's address. A proxy may serve it, and the page, under a path. */
export const ROOT = location.origin + location.pathname.replace(/\/[^/]*$/, "");

/** The JSON answer, or null for a 404. */
export async function get(route, query = {}, signal = undefined) {
  const url = `${ROOT}/v1/${route}?${new URLSearchParams(query)}`;
  const response = await fetch(url, { signal });
  if (response.status === 404) return null;
  if (response.ok) return response.json();
  const { error = `${response.status} ${response.statusText}` } = await response.json().catch(() => ({}));
  throw Object.assign(new Error(error), { isMistake: response.status === 400 });
}

export const isSame = (one, other) => JSON.stringify(one) === JSON.stringify(other);

/** Questions about the map with this manifest. Another server may have another map by its number. */
export const about = (manifest) => async (question, query, signal) => {
  const answer = await get(`maps/${manifest.id}/${question}`, query, signal);
  if (answer || (await get(`maps/${manifest.id}`, {}, signal))) return answer;
  throw new Error(`This map ${manifest.version} is no longer served.`);
};

/** `fetch` throws this when no connection can be made. */
export const isRefusal = (error) => error instanceof TypeError;

const failed = new Map(); // by panel, how to ask its question again

export function retryFailed() {
  for (const [panel, retry] of [...failed]) panel.element.isConnected ? retry() : failed.delete(panel);
}

/** A part of the page that shows the answer to the last question put to it, and nothing else. */
export class Panel {
  #question = null;
  #asking = new AbortController();
  #answer = null;

  constructor(element, render) {
    this.element = element;
    this.render = render;
  }

  /** `render` gets the question and then the result of `ask(signal)`, which a repeat does not call.
   * Gives that result once it is shown, or nothing after a failure. */
  show(question, ask) {
    const key = JSON.stringify(question);
    if (key !== this.#question) {
      this.clear();
      this.#question = key;
      this.#answer = this.#load(question, ask);
    }
    return this.#answer;
  }

  async #load(question, ask) {
    const { signal } = this.#asking;
    put(this.element, note("Loading…")).setAttribute("aria-busy", "true");
    const [{ value, reason }] = await Promise.allSettled([ask(signal)]);
    if (signal.aborted) return;
    if (reason) this.#question = null;
    if (reason && !reason.isMistake) failed.set(this, () => this.show(question, ask));
    put(this.element, reason ? complaint(reason) : this.render(question, value));
    this.element.removeAttribute("aria-busy");
    return value;
  }

  /** Also gives up its question: a browser has few connections, and polls need one. */
  clear() {
    failed.delete(this);
    this.#asking.abort();
    this.#asking = new AbortController();
    this.#question = null;
    put(this.element).removeAttribute("aria-busy");
  }
}

export const complaint = (error) =>
  html("p", { class: "note error" }, isRefusal(error) ? "The server is not there." : error.message);

/** A fold that asks its question when it is first opened. `id` is its name in the URL. */
export function fold(id, summary, ask, render, open = false) {
  const panel = new Panel(html("div"), (_, answer) => render(answer));
  function ontoggle() {
    if (!details.isConnected) return;
    remember({ [id]: details.open ? "open" : open && "shut" });
    if (details.open) panel.show({}, ask);
  }
  const details = html("details", { ontoggle }, html("summary", {}, summary), panel.element);
  details.open = place()[id] ? place()[id] === "open" : open;
  return details;
}
