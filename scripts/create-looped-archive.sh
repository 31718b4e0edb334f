#!/usr/bin/env bash
# Usage: create-looped-archive.sh DIRECTORY COPY_COUNT CLIP:SECONDS[:mkv|:faststart][:sealed|:chunked]...
# Loops each clip by stream copy to a title of SECONDS, and hard-links it into DIRECTORY/1 to DIRECTORY/COPY_COUNT.
# "$SEAL_COMMAND INPUT OUTPUT" encrypts a sealed title, for example SEAL_COMMAND="playhead seal --identity archive.key".
# "$CHUNK_COMMAND DIRECTORY <INPUT" splits a chunked title. The default is "playhead-bench write-chunks".
# Clear and chunked titles get the same bytes and modification time on every machine.
# Sealed ones differ, so copy those with rsync -aH.
set -euo pipefail

if (($# < 3)) || [[ ! $2 =~ ^[1-9][0-9]*$ ]]; then
  echo "usage: $0 DIRECTORY COPY_COUNT CLIP:SECONDS[:mkv|:faststart][:sealed|:chunked]..." >&2
  exit 2
fi
directory=$1 copy_count=$2
mkdir -p "$directory"
staging_directory=$(mktemp -d "$directory/.staging.XXXXXX")
trap 'rm -rf "$staging_directory"' EXIT

for specification in "${@:3}"; do
  if [[ ! $specification =~ ^(.+):([1-9][0-9]*)(:mkv|:faststart)?(:sealed|:chunked)?$ ]]; then
    echo "title is \"$specification\", expected CLIP:SECONDS[:mkv|:faststart][:sealed|:chunked]" >&2
    exit 2
  fi
  clip=${BASH_REMATCH[1]} seconds=${BASH_REMATCH[2]} layout=${BASH_REMATCH[3]} encryption=${BASH_REMATCH[4]}
  title=$staging_directory/$(basename "${clip%.*}")-${seconds}s.mp4
  muxer_options=()
  case $layout in
    :mkv) title=${title%.mp4}.mkv ;;
    :faststart) muxer_options=(-movflags +faststart) ;;
  esac
  # With a single input, every loop would delay the video until the end of the last audio packet.
  ffmpeg -nostdin -v error -stream_loop -1 -i "$clip" -stream_loop -1 -i "$clip" -map 0:V:0 -map '1:a:0?' \
    -t "$seconds" -c copy -fflags +bitexact "${muxer_options[@]}" "$title"
  case $encryption in
    :sealed)
      ${SEAL_COMMAND:?is needed for a sealed title} "$title" "$title.age"
      rm "$title"
      ;;
    :chunked)
      mv "$title" "$title.clear"
      ${CHUNK_COMMAND:-playhead-bench write-chunks} "$title" <"$title.clear"
      rm "$title.clear"
      ;;
  esac
done
touch -d 2020-01-01T00:00:00Z "$staging_directory"/*
for ((number = 1; number <= copy_count; number++)); do
  mkdir -p "$directory/$number"
  cp -alf "$staging_directory"/* "$directory/$number"
done
