const compact = new Intl.NumberFormat("en", { notation: "compact", maximumFractionDigits: 1 });

export const exact = (n) => Math.round(n).toLocaleString("en");

export const count = (n) => (n < 1e6 ? exact(n) : compact.format(n));

export const plural = (n, one, many = `${one}s`) => `${count(n)} ${n === 1 ? one : many}`;

/** Rounded down, so that only everything is 100%. */
export const percent = (share) => `${Math.floor(1000 * share + 1e-9) / 10}%`;

export function duration(seconds) {
  if (seconds < 100) return `${Math.max(0, Math.round(seconds))} s`;
  const minutes = Math.round(seconds / 60);
  return minutes < 100 ? `${minutes} min` : `${Math.floor(minutes / 60)} h ${minutes % 60} min`;
}

export const clock = (unixTime) => new Date(1000 * unixTime).toLocaleTimeString("en-GB");

export const moment = (unixTime) =>
  new Date(1000 * unixTime).toLocaleString("en-GB", { dateStyle: "medium", timeStyle: "short" });

export const milliseconds = (ms) => `${ms.toFixed(1)} ms`;
