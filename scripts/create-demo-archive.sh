#!/usr/bin/env bash
# Usage: create-demo-archive.sh PLAYHEAD DIRECTORY
# Writes DIRECTORY/identity.key, and sample titles encrypted with it to DIRECTORY/archive.
set -euo pipefail

playhead=$1 directory=$2
mkdir -p "$directory"
staging_directory=$(mktemp -d "$directory/staging.XXXXXX")
trap 'rm -rf "$staging_directory"' EXIT

run_ffmpeg() { ffmpeg -nostdin -y -v error "$@"; }

# Usage: print_subtitles SECONDS
print_subtitles() {
  for ((start = 0; start < $1; start += 2)); do
    printf -v clock '00:%02d:%02d' $((start / 60)) $((start % 60))
    printf '%d\n%s,000 --> %s%02d,999\n%s, segment %d\n\n' \
      $((start / 2 + 1)) "$clock" "${clock%??}" $((start % 60 + 1)) "${clock#00:}" $((start / 2))
  done
}

# Usage: print_melody_filter ROOT_HERTZ
# An arpeggio with one note every half second. One 4 s period is computed and then looped.
print_melody_filter() {
  local pitch="$1*(4+mod(floor(2*t),4))/4*if(lt(t,2),1,4/3)" envelope="min(200*mod(t,0.5),1)*exp(-9*mod(t,0.5))"
  echo "aevalsrc='0.2*$envelope*sin(2*PI*$pitch*t)':s=8000:d=4,aloop=-1:32000"
}

# Usage: write_title NAME SECONDS PALETTE FRACTAL_OPTIONS ENCODER_OPTION...
# One pan over a still image is encoded and then looped by stream copy. The subtitles show the position.
write_title() {
  local name=$1 seconds=$2 prefix=$staging_directory/$3
  echo "Generating $name ($((seconds / 60)) minutes)"
  run_ffmpeg -f lavfi -i "mandelbrot=s=1760x720:r=24:inner=black:maxiter=600:$4,trim=end_frame=1" -vf "
      format=gray,format=yuv444p,pseudocolor=p=$3,gblur=sigma=1.2,
      format=yuv420p,loop=-1:1,setpts=N/24/TB,crop=1280:720:'2*abs(mod(n+120,480)-240)':0" \
    -frames:v 480 -g 48 "${@:5}" "$prefix-pan.mkv"
  print_subtitles "$seconds" >"$staging_directory/archive/${name%%.*}.en.default.srt"
  run_ffmpeg -stream_loop $((seconds / 20 - 1)) -i "$prefix-pan.mkv" \
    -f lavfi -i "$(print_melody_filter 440)" -f lavfi -i "$(print_melody_filter 220)" \
    -map 0 -map 1 -map 2 -t "$seconds" -c:v copy -c:a flac \
    -metadata:s:a:0 title=Chimes -metadata:s:a:1 title=Bass -disposition:a:0 default "$prefix.mkv"
  "$playhead" seal --identity "$directory/identity.key" "$prefix.mkv" "$staging_directory/archive/$name"
}

[[ -f $directory/identity.key ]] || "$playhead" keygen "$directory/identity.key"
mkdir "$staging_directory/archive"
# Browsers cannot decode MPEG-4 Part 2, so the first title is always encoded. The second also has an original.
write_title "Seahorse Valley.mkv.age" 900 magma start_x=-0.7453:start_y=0.1127:start_scale=0.003 -c:v mpeg4 -q:v 4
write_title "Elephant Valley.playhead" 120 viridis start_x=0.2825:start_y=0.0105:start_scale=0.002 \
  -c:v libx264 -preset ultrafast -qp 27
mv "$staging_directory/archive" "$directory/archive"
