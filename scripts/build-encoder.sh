#!/usr/bin/env bash
# Usage: build-encoder.sh OUTPUT_DIRECTORY [ARCH]
# Builds playhead-encoder for Linux and the ffmpeg libraries of this distribution. Runs in the root of the checkout.
set -euo pipefail

host_architecture=$(go env GOHOSTARCH)
architecture=${2:-$host_architecture}

# Unpacks the libraries of another architecture into sysroot, without adding that architecture to the system.
unpack_libraries() {
  local state=$sysroot.partial packages
  local options=(-qq -o "APT::Architecture=$architecture" -o "APT::Architectures=$architecture" -o "APT::Sandbox::User=$(id -un)"
    -o "Dir::State::Lists=$state/lists" -o Dir::State::Status=/dev/null -o "Dir::Cache=$state")
  rm -rf "$state"
  mkdir -p "$state/lists/partial"
  apt-get "${options[@]}" update
  packages=$(apt-cache "${options[@]}" depends --important libav{codec,filter,format,util}-dev libx264-dev |
    grep -oE 'lib(av|sw|postproc|x264)[a-z0-9-]*' | sort -u)
  (cd "$state" && xargs apt-get "${options[@]}" download <<<"$packages")
  find "$state" -maxdepth 1 -name '*.deb' -exec dpkg --extract {} "$state/root" \;
  mv "$state/root" "$sysroot"
  rm -rf "$state"
}

if ! command -v apt-get >/dev/null &&
  ! { [[ $(uname)/$architecture == Linux/$host_architecture ]] && pkg-config --exists libavfilter x264; }; then
  echo "Skipping playhead-encoder for $architecture: it needs Linux, and the headers of libavfilter and x264." >&2
  exit
elif [[ $architecture == "$host_architecture" ]]; then
  scripts/install-programs.sh gcc libav
else
  declare -A triplets=([amd64]=x86_64-linux-gnu [arm64]=aarch64-linux-gnu)
  sysroot=$PWD/.tools/sysroot-$architecture
  export CC=${triplets[$architecture]}-gcc PKG_CONFIG_SYSROOT_DIR=$sysroot CGO_LDFLAGS=-Wl,--allow-shlib-undefined
  export PKG_CONFIG_LIBDIR=$sysroot/usr/lib/${triplets[$architecture]}/pkgconfig
  scripts/install-programs.sh "$CC" pkg-config
  [[ -d $sysroot ]] || unpack_libraries
fi

# Go's build cache does not notice changed headers, so their versions are part of the flags.
CGO_CPPFLAGS=-DLIBRARY_VERSIONS=$(pkg-config --modversion libavcodec x264 | tr -cd 0-9) CGO_ENABLED=1 GOARCH=$architecture \
  go build -tags libav -trimpath -ldflags=-s -o "$1/" ./cmd/playhead-encoder
