// Keeps the page up to date, and searches as you type. The node renders everything, so the page works without this too.

const INTERVAL_MS = 2000;
// A page that is slow to make is asked for less often.
const REST_PER_REQUEST = 5;

const shown = new Map();
let timer, request;

async function refresh() {
  clearTimeout(timer);
  request?.abort();
  const own = (request = new AbortController());
  const started = performance.now();
  try {
    if (!document.hidden) {
      const response = await fetch("/" + location.search, { signal: AbortSignal.any([own.signal, AbortSignal.timeout(60_000)]) });
      if (!response.ok) throw new Error(response.statusText);
      show(new DOMParser().parseFromString(await response.text(), "text/html"));
      document.getElementById("stale").hidden = true;
    }
  } catch {
    if (own.signal.aborted) return;
    document.getElementById("stale").hidden = false;
  }
  timer = setTimeout(refresh, Math.max(INTERVAL_MS, Math.min(performance.now() - started, 10_000) * REST_PER_REQUEST));
}

// Replaces the parts that have changed, except one in which the reader has selected text.
function show(fresh) {
  for (const part of document.querySelectorAll("[data-live]")) {
    const html = fresh.getElementById(part.id).innerHTML;
    const selection = getSelection();
    if (html === shown.get(part.id) || (!selection.isCollapsed && part.contains(selection.anchorNode))) continue;
    const offsets = [...part.querySelectorAll(".scrolls")].map(box => [box.scrollLeft, box.scrollTop]);
    const focused = part.contains(document.activeElement) && document.activeElement.href;
    part.innerHTML = html;
    shown.set(part.id, html);
    part.querySelectorAll(".scrolls").forEach((box, index) => box.scrollTo(...(offsets[index] ?? [0, 0])));
    [...part.querySelectorAll("a")].find(link => link.href === focused)?.focus({ preventScroll: true });
  }
}

document.querySelectorAll("[data-live]").forEach(part => shown.set(part.id, part.innerHTML));
document.getElementById("search").addEventListener("input", event => {
  history.replaceState(null, "", "/?" + new URLSearchParams(new FormData(event.currentTarget)));
  refresh();
});
document.addEventListener("mouseover", ({ target }) => {
  if (target.dataset?.at) target.title = new Date(target.dataset.at * 1000).toLocaleString();
});
document.addEventListener("visibilitychange", refresh);
timer = setTimeout(refresh, INTERVAL_MS);
