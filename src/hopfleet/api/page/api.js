import { html, put } from "./dom.js";

/** The JSON answer, or null for a 404. */
export async function get(route, query = {}, signal = undefined) {
  const url = `${location.origin}/v1/${route}?${new URLSearchParams(query)}`;
  const response = await fetch(url, { signal });
  if (response.status === 404) return null;
  const answer = await response.json();
  if (!response.ok) throw new Error(answer.error);
  return answer;
}

/** Questions about one map. Each names it, so the page never mixes two rounds. */
export const about = (version) => (question, query) => get(`maps/${version}/${question}`, query);

/** `fetch` throws this when no connection can be made. */
export const isRefusal = (error) => error instanceof TypeError;

/** A part of the page that shows the answer to the last question put to it. */
export class Panel {
  #question = null;

  constructor(element, render) {
    this.element = element;
    this.render = render;
  }

  /** `render` gets the question and then the result of `ask`, which a repeat does not call. */
  async show(question, ask) {
    const key = JSON.stringify(question);
    if (key === this.#question) return;
    this.#question = key;
    this.element.setAttribute("aria-busy", "true");
    const [{ value, reason }] = await Promise.allSettled([ask()]);
    if (key !== this.#question) return;
    if (reason) this.#question = null;
    put(this.element, reason ? complaint(reason) : this.render(question, value));
    this.element.removeAttribute("aria-busy");
  }
}

const complaint = (error) =>
  html("p", { class: "note error" }, isRefusal(error) ? "The server is not there." : error.message);

/** A fold that asks its question when it is first opened. */
export function fold(summary, ask, render, open = false) {
  const panel = new Panel(html("div"), (_, answer) => render(answer));
  const ontoggle = () => panel.show({}, ask);
  const details = html("details", { ontoggle }, html("summary", {}, summary), panel.element);
  details.open = open;
  return details;
}
