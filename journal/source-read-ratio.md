# Source bytes read, against 97a6821

`playhead up` with an empty store served 10 minutes of 360p H.264 and AAC (333 MB, 2 s GOPs) from a plain file in a directory.
`strace -P` counted the bytes that all nodes read from it. A client fetched the playlists and segment 0 of video and audio,
waited 8 s, and then fetched segments 100, 180 and 260. Each row is one run, in MB.

| Source | Build | Cold play | While idle | Three cold seeks | Total |
|---|---|---|---|---|---|
| MP4 | 97a6821 | 13.8 | 0 | 13.1 | 26.9 |
| MP4 | f357b85 | 9.8 | 7.2 | 13.1 | 30.1 |
| Matroska | 97a6821 | 12.3 | 0 | 15.6 | 27.9 |
| Matroska | f357b85 | 8.0 | 6.8 | 15.6 | 30.5 |

The read ratio is 1.12 for MP4 and 1.09 for Matroska. Without the reads while idle, it is 0.85 for both. Those are taken to be the
background audit's, by their time alone. Sealed titles, S3 and containers without an index were not measured.
