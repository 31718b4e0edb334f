// Site storage, which a browser can block or fill up. A value then lasts as long as the page.
/** @typedef {"localStorage" | "sessionStorage"} StorageName */

/** @type {Map<string, string>} */
const unstoredValues = new Map();

/**
 * @param {StorageName} storageName
 * @param {string} key
 */
export function readStoredValue(storageName, key) {
  try {
    return unstoredValues.get(key) ?? window[storageName].getItem(key);
  } catch {
    return null;
  }
}

/**
 * @param {StorageName} storageName
 * @param {string} key
 * @param {string} value
 */
export function storeValue(storageName, key, value) {
  try {
    window[storageName].setItem(key, value);
    unstoredValues.delete(key);
  } catch {
    unstoredValues.set(key, value);
  }
}
