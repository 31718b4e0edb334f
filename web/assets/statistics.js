// The figures beside the video.
/** @import {PlaybackHost} from "./types.js" */
import { video } from "./controls.js";
import { setTexts } from "./dom.js";
import { formatClock, formatSeconds } from "./format.js";

/** Returns the callbacks that show the figures of one playback. @returns {Partial<PlaybackHost>} */
export function createStatisticsCallbacks() {
  let stallCount = 0;
  setTexts({ "stall-count": "0" });
  return {
    onStall: () => setTexts({ "stall-count": String(++stallCount) }),
    onWaitEnd: (seconds) => setTexts({ "seek-wait": formatSeconds(seconds) }),
    onDemandResult({ ready_until_s: readyUntil, windows }) {
      const busyTiers = windows.filter(({ status }) => status === "busy").map(({ tier }) => tier);
      setTexts({
        "ready-ahead": formatClock(Math.max(readyUntil - video.currentTime, 0)),
        "busy-tiers": busyTiers.length > 0 ? `Busy: ${busyTiers.join(" and ")} deferred` : "",
      });
    },
  };
}
