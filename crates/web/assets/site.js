// Keeps the parts of a page that are marked `data-live` up to date, by asking for the page again.
// It also keeps the ticked runs from one page or search to the next.
"use strict";

const PERIOD_MS = 1500;
// A page that is slow to make is asked for less often, so that it does not keep a server busy.
const REST = 5;
const TIMEOUT_MS = 15000;

// Without the token, which the address that `serve` prints has in it.
const address = location.origin + location.pathname + location.search;
if (new URL(document.URL).password) location.replace(address);

function showLocalTimes(root) {
  for (const time of root.querySelectorAll("time")) {
    // Swedish happens to write dates as ISO 8601 does.
    time.textContent = new Date(time.dateTime).toLocaleString("sv");
  }
}

const ticked = () => new Set(JSON.parse(sessionStorage.getItem("ticked")));

function setTicked(runs) {
  sessionStorage.setItem("ticked", JSON.stringify([...runs]));
  showTicks();
}

function showTicks() {
  const runs = ticked();
  for (const box of document.querySelectorAll(".pick input")) box.checked = runs.has(box.value);
  document.getElementById("ticks").textContent = runs.size ? ` (${runs.size})` : "";
  document.getElementById("untick").hidden = !runs.size;
}

function keepTicks(form) {
  document.addEventListener("change", ({ target }) => {
    if (!target.matches(".pick input")) return;
    const runs = ticked();
    if (target.checked) runs.add(target.value);
    else runs.delete(target.value);
    setTicked(runs);
  });
  document.getElementById("untick").addEventListener("click", () => setTicked([]));
  form.addEventListener("formdata", ({ formData }) => {
    formData.delete("run");
    for (const run of ticked()) formData.append("run", run);
    // The next comparison begins afresh, but the Back button finds these ticks again.
    history.replaceState({ ticked: [...ticked()] }, "");
    setTicked([]);
  });
  window.addEventListener("pageshow", () => {
    const runs = history.state?.ticked ?? ticked();
    history.replaceState(null, "");
    setTicked(runs);
  });
  showTicks();
}

const picked = document.getElementById("picked");
if (picked) keepTicks(picked);

// What a row or a link stands for. A click that began on one must not end on another's.
const subject = (node) => (node.matches?.("tr") ? node.querySelector("a") : node)?.getAttribute?.("href");

// Makes `shown` like `fresh`, and keeps every node that can stay, with the reader's focus, selection and scrolling.
function update(shown, fresh) {
  if (shown.isEqualNode(fresh)) return;
  if (!(shown instanceof Element) || shown.nodeName !== fresh.nodeName || subject(shown) !== subject(fresh)) {
    shown.replaceWith(fresh);
    return;
  }
  for (const { name } of [...shown.attributes]) if (!fresh.hasAttribute(name)) shown.removeAttribute(name);
  for (const { name, value } of fresh.attributes) shown.setAttribute(name, value);
  const subjects = new Set([...shown.childNodes].map(subject));
  let next = shown.firstChild;
  for (const child of [...fresh.childNodes]) {
    if (!next || (subject(child) && !subjects.has(subject(child)))) {
      shown.insertBefore(child, next);
      continue;
    }
    const own = next;
    next = next.nextSibling;
    update(own, child);
  }
  while (next) {
    const gone = next;
    next = next.nextSibling;
    gone.remove();
  }
}

async function renew() {
  const response = await fetch(address, { signal: AbortSignal.timeout(TIMEOUT_MS) });
  const fresh = new DOMParser().parseFromString(await response.text(), "text/html");
  if (!response.ok) throw new Error(fresh.querySelector("#trouble")?.textContent ?? response.statusText);
  showLocalTimes(fresh);
  for (const part of document.querySelectorAll("[data-live]")) {
    update(part, fresh.getElementById(part.id));
  }
  if (picked) showTicks();
}

async function keepRenewing() {
  const warning = document.getElementById("stale");
  let renewedAt = new Date();
  let tookMs = 0;
  while (document.querySelector("[data-live]")) {
    await new Promise((resolve) => setTimeout(resolve, Math.max(PERIOD_MS, REST * tookMs)));
    if (document.hidden) continue;
    try {
      const askedAt = new Date();
      await renew();
      renewedAt = new Date();
      tookMs = renewedAt - askedAt;
      warning.hidden = true;
    } catch (error) {
      warning.textContent = `This is how things stood at ${renewedAt.toLocaleTimeString()}. ${error.message}`;
      warning.hidden = false;
    }
  }
}

showLocalTimes(document);
keepRenewing();
