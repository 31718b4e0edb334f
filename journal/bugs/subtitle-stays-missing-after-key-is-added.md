# An encrypted subtitle file got no track after its key was added

- **Found by** a tester (a model).
- **Symptom:** the title kept its warning about the key after the workers had restarted with it.
- **Cause:** one worker's `wrong_key` was stored as a fault of the file, under a revision that no key changes. A denied permission was stored in the same way.
- **Fix:** a probe that is denied a file stores an unknown revision, so a subtitle version supplies the tracks. Its manifest counts the denied files. While such a title
  is requested, each gateway has a worker try them at most every 15 s, without a wait. If one is readable, only the subtitle version ends.
- **Not chosen:** failing the subtitle version's probe. One file under a lost key would block every later subtitle edit, and delay each description.
- **Limit:** a track that 15d1f199 has stored as missing returns when its file gets a new revision, as by `touch`. `warm` starts no such attempt.
- **Cost:** a new optional member of the manifest, and those attempts.
- **Tests:** `TestSubtitleFileGetsItsTrackOnceItsKeyIsAdded`, `TestSubtitleVersionWithADeniedFileIsRecheckedWithoutAWait`.
