#!/usr/bin/env bash
# Usage: install-programs.sh PROGRAM...
# Installs each PROGRAM that is not in PATH: from conda-forge into .tools/conda, or with apt-get.
# The name libav stands for the libraries of playhead-encoder.
set -euo pipefail

apt_packages=()
conda_packages=()
for program in "$@"; do
  command -v "$program" >/dev/null && continue
  case $program in
    weed) conda_packages+=(seaweedfs) ;;
    prometheus | ruff) conda_packages+=("$program") ;;
    ip) apt_packages+=(iproute2) ;;
    nft) apt_packages+=(nftables) ;;
    unshare | taskset | chrt) apt_packages+=(util-linux) ;;
    libav) pkg-config --exists libavfilter x264 2>/dev/null || apt_packages+=(pkg-config libavfilter-dev libx264-dev) ;;
    gcc) apt_packages+=(gcc libc6-dev) ;;
    aarch64-linux-gnu-gcc) apt_packages+=(gcc-aarch64-linux-gnu libc6-dev-arm64-cross) ;;
    x86_64-linux-gnu-gcc) apt_packages+=(gcc-x86-64-linux-gnu libc6-dev-amd64-cross) ;;
    xz) apt_packages+=(xz-utils) ;;
    mkvmerge) apt_packages+=(mkvtoolnix) ;;
    *) apt_packages+=("$program") ;;
  esac
done

# Usage: require_installer INSTALLER PACKAGE...
require_installer() {
  if ! command -v "$1" >/dev/null; then
    echo "Missing: ${*:2}. Install them, or install $1, and run the command again." >&2
    exit 1
  fi
  echo "Installing with $1: ${*:2}"
}

if ((${#apt_packages[@]} > 0)); then
  require_installer apt-get "${apt_packages[@]}"
  apt_get=(env DEBIAN_FRONTEND=noninteractive apt-get -qq)
  ((EUID == 0)) || apt_get=(sudo "${apt_get[@]}")
  "${apt_get[@]}" update
  "${apt_get[@]}" install --no-install-recommends "${apt_packages[@]}"
fi

# Only tests use the conda-forge programs, so they are optional outside CI.
if ((${#conda_packages[@]} > 0)) && [[ -z ${CI:-} ]] && ! command -v micromamba >/dev/null; then
  echo "The tests that need ${conda_packages[*]} will be skipped. Install micromamba to run them." >&2
elif ((${#conda_packages[@]} > 0)); then
  require_installer micromamba "${conda_packages[@]}"
  prefix=$(cd "$(dirname "$0")/.." && pwd)/.tools/conda
  subcommand=create
  [[ -d $prefix/conda-meta ]] && subcommand=install
  micromamba "$subcommand" --yes --quiet --prefix "$prefix" --channel conda-forge "${conda_packages[@]}"
fi
