// The message over the video.
import { createButton, createElement, getElement } from "./dom.js";

const dialog = /** @type {HTMLDialogElement} */ (getElement("notice"));
/** The text of the latest notice, even if it was dismissed. */
let currentText = "";

const retryButton = getElement("retry");

/**
 * Shows content, or removes the notice if that is empty. The same text changes nothing, so focus and typing survive.
 * @param {HTMLElement[]} content
 * @param {HTMLElement[]} actions
 * @param {() => void} [retry] Adds a Retry button, which stays below the video if the notice is dismissed.
 */
export function showNotice(content, actions = [], retry = undefined) {
  if (retry) actions = [createButton("Retry", retry), ...actions];
  retryButton.hidden = !retry;
  retryButton.onclick = () => {
    // The same error must show again.
    currentText = "";
    retry?.();
  };
  const text = [...content, ...actions].map((element) => element.textContent).join("");
  if (text === currentText) return;
  currentText = text;
  dialog.replaceChildren(...content);
  if (text) dialog.append(createElement("div", "actions", ...actions, createButton("Dismiss", () => dialog.close())));
  setDialogOpen(text !== "");
}

/** @param {boolean} isOpen */
function setDialogOpen(isOpen) {
  dialog.close();
  // Only a modal dialog is visible and takes input above a fullscreen video. Otherwise the controls must stay usable.
  if (isOpen && document.fullscreenElement) dialog.showModal();
  else dialog.open = isOpen;
}

document.addEventListener("fullscreenchange", () => setDialogOpen(dialog.open));
