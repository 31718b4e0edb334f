#!/usr/bin/env bash
# Usage: create-reference-clips.sh DIRECTORY VIDEO:BIT_RATE...
# Encodes the first 720 frames of each video as two 1080p clips of the reference archive:
# one with 4 s GOPs at 30 frames a second, and one with x264's default GOPs at 29.97.
set -euo pipefail

if (($# < 2)); then
  echo "usage: $0 DIRECTORY VIDEO:BIT_RATE..." >&2
  exit 2
fi
mkdir -p "$1"

# Usage: encode_clip VIDEO BIT_RATE FRAME_RATE X264_OPTIONS OUTPUT
encode_clip() {
  ffmpeg -nostdin -v error -i "$1" -vf "scale=1920:1080,setsar=1,format=yuv420p,setpts=N/($3)/TB" -r "$3" -frames:v 720 \
    -c:v libx264 -b:v "$2" -x264-params "$4" -c:a aac -ac 2 -ar 48000 -b:a 128k -shortest -y "$5"
}

for specification in "${@:2}"; do
  video=${specification%:*} bit_rate=${specification##*:}
  prefix=$1/$(basename "${video%.*}")
  encode_clip "$video" "$bit_rate" 30 keyint=120:scenecut=0 "$prefix-4s.mp4"
  encode_clip "$video" "$bit_rate" 30000/1001 keyint=250 "$prefix-default.mp4"
done
