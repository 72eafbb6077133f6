import { html, put } from "./dom.js";

/** The JSON answer, or null for a 404. */
export async function get(route, query = {}) {
  const response = await fetch(`${location.origin}/v1/${route}?${new URLSearchParams(query)}`);
  if (response.status === 404) return null;
  const answer = await response.json();
  if (!response.ok) throw new Error(answer.error);
  return answer;
}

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
    let content, failed;
    try {
      content = this.render(question, await ask());
    } catch (error) {
      content = failed = html("p", { class: "note error" }, error.message);
    }
    if (key !== this.#question) return;
    if (failed) this.#question = null;
    put(this.element, content).removeAttribute("aria-busy");
  }
}
