#!/usr/bin/env bash
# Usage: build-archives.sh OUTPUT_DIRECTORY VERSION OS/ARCH...
# Writes one release archive for each platform, and SHA256SUMS. Runs in the root of the checkout.
set -euo pipefail

output_directory=$1 version=$2
staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT
mkdir -p "$output_directory"

for platform in "${@:3}"; do
  name=playhead-$version-${platform/\//-}
  CGO_ENABLED=0 GOOS=${platform%/*} GOARCH=${platform#*/} \
    go build -trimpath -ldflags="-s ${VERSION_FLAG:-}" -o "$staging_directory/$name/" ./cmd/...
  [[ $platform != linux/* ]] || scripts/build-encoder.sh "$staging_directory/$name" "${platform#*/}"
  cp web/assets/vendor/hls-license.txt "$staging_directory/$name"
  cp -R --parents README.md CHANGELOG.md api/openapi.yaml deploy docs journal "$staging_directory/$name"
  tar -czf "$output_directory/$name.tar.gz" -C "$staging_directory" "$name"
done

cd "$output_directory"
sha256sum "playhead-$version"-*.tar.gz | tee SHA256SUMS
