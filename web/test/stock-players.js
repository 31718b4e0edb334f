/** @import {Page} from "playwright-core" */
import { fileURLToPath } from "node:url";

// Each script plays url in video with settings, and reports a fatal error as an uncaught exception.
const STOCK_PLAYERS = {
  "hls.js": { library: "hls.js/dist/hls.min.js", script: `
    window.player = new Hls(settings);
    player.on(Hls.Events.ERROR, (_, data) => data.fatal && reportError(data.error));
    player.loadSource(url);
    player.attachMedia(video);` },
  Shaka: { library: "shaka-player/dist/shaka-player.compiled.js", script: `
    window.player = new shaka.Player();
    player.addEventListener("error", ({ detail }) => detail.severity === shaka.util.Error.Severity.CRITICAL && reportError(detail));
    player.configure(settings);
    await player.attach(video);
    await player.load(url);` },
  "video.js": { library: "video.js/dist/video.min.js", script: `
    window.player = videojs(video);
    player.on("error", () => reportError(new Error(player.error().message)));
    player.src({ src: url, type: "application/x-mpegURL" });` },
  "native HLS": { library: undefined, script: `
    video.onerror = () => reportError(new Error(video.error.message));
    video.src = url;` },
};

/**
 * @param {Page} page
 * @param {keyof typeof STOCK_PLAYERS} name
 * @param {string} playlistPath
 * @param {object} settings Changes to the defaults of hls.js or Shaka.
 */
export async function openStockPlayer(page, name, playlistPath, settings = {}) {
  const { library, script } = STOCK_PLAYERS[name];
  // Any document of the gateway's origin without a content security policy can host a player.
  await page.goto(`${process.env.GATEWAY_URL}/healthz`);
  if (library) await page.addScriptTag({ path: fileURLToPath(import.meta.resolve(library)) });
  await page.evaluate(`(async () => {
    const video = document.body.appendChild(Object.assign(document.createElement("video"), { autoplay: true, muted: true }));
    const [url, settings] = ${JSON.stringify([playlistPath, settings])};
    ${script}
  })()`);
}
