# An upgrade gives new versions to titles that may be right

Known from [title-reviews.md](../title-reviews.md). Tried on the real programs:

| Store of | Sources | Result |
|---|---|---|
| 97a6821 | 39 ordinary titles in 13 containers, moving and still, with all 565 segments played | No new version, and the same bytes |
| 3212737 | Open-GOP HEVC in MPEG-TS, and a program stream with several frames in a packet | Both got new versions. All 10 stored segments kept their URLs and bytes |

So no ready segment is lost. Such a title is encoded again under new URLs, even if its stored segments happened to be right. Proof would need
a decode and an encode of every stored segment, which costs more than the new version, so no fix was tried. The same holds for a title of
97a6821 whose seeks are marked unreliable, or whose edit list hides packets: it is superseded for what its jobs could have stored.
