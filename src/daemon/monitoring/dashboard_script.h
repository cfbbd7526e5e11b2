#pragma once

#include <string_view>

namespace dodeca {

// Updates the page in place, which keeps the scroll position, the focus and the open details, and
// marks it as stale while its monitor does not answer. It takes only markup that the monitor has
// escaped. The content security policy permits it by its hash.
inline constexpr std::string_view kDashboardScript = R"js(
const REFRESH_INTERVAL_MS = 5000, FETCH_TIMEOUT_MS = 5000, MAX_AGE_MS = 11000;
let updateTime = Date.now(), isTokenRefused = false;

function patchNode(node, source) {
  if (node.nodeName !== source.nodeName || node.id !== source.id) return node.replaceWith(source);
  if (node.nodeType !== Node.ELEMENT_NODE) {
    if (node.nodeValue !== source.nodeValue) node.nodeValue = source.nodeValue;
    return;
  }
  for (const name of node.getAttributeNames()) {
    if (name !== "open" && !source.hasAttribute(name)) node.removeAttribute(name);
  }
  for (const {name, value} of source.attributes) {
    if (node.getAttribute(name) !== value) node.setAttribute(name, value);
  }
  const children = [...node.childNodes], sources = [...source.childNodes];
  sources.forEach((child, index) =>
    index < children.length ? patchNode(children[index], child) : node.append(child));
  children.slice(sources.length).forEach(child => child.remove());
}

function showAge() {
  const age = Date.now() - updateTime, isStale = isTokenRefused || age > MAX_AGE_MS;
  document.body.classList.toggle("stale", isStale);
  document.getElementById("stale").hidden = !isStale;
  if (!isStale) return;
  document.title = "Dodeca: stale";
  document.getElementById("silent").hidden = isTokenRefused;
  document.getElementById("refused").hidden = !isTokenRefused;
  document.getElementById("age").textContent = Math.round(age / 1000);
}

async function refreshPage() {
  try {
    const response = await fetch(location.origin + location.pathname,
                                 {signal: AbortSignal.timeout(FETCH_TIMEOUT_MS)});
    isTokenRefused = response.status === 401;
    const page = new DOMParser().parseFromString(await response.text(), "text/html");
    if (!page.querySelector("main")) return;
    // An element that has moved is replaced instead of patched.
    for (const {id} of document.querySelectorAll("details[open]")) {
      page.getElementById(id)?.setAttribute("open", "");
    }
    patchNode(document.querySelector("main"), page.querySelector("main"));
    document.title = page.title;
    updateTime = Date.now();
    showAge();
  } catch {
    // showAge reports the failure.
  } finally {
    setTimeout(refreshPage, REFRESH_INTERVAL_MS);
  }
}

setTimeout(refreshPage, REFRESH_INTERVAL_MS);
setInterval(showAge, 1000);
document.addEventListener("visibilitychange", showAge);
)js";

}  // namespace dodeca
