# One image for all roles. Both stages need the same Debian release, because the resident encoder links its ffmpeg libraries.
ARG BUILD_IMAGE=golang:1.26-bookworm
ARG BASE_IMAGE=debian:bookworm-slim

FROM $BUILD_IMAGE AS build
ARG VERSION=unknown
WORKDIR /src
COPY . .
RUN make build VERSION="$VERSION"

FROM $BASE_IMAGE
RUN apt-get update && apt-get install --yes --no-install-recommends ca-certificates ffmpeg && rm -rf /var/lib/apt/lists/* && \
    useradd --uid 10001 --home-dir /var/lib/playhead --create-home playhead
COPY --from=build /src/bin/playhead /src/bin/playhead-encoder /usr/local/bin/
COPY --from=build /src/web/assets/vendor/hls-license.txt /usr/share/doc/playhead/
# Kubernetes can verify runAsNonRoot only for a number.
USER 10001:10001
WORKDIR /var/lib/playhead
EXPOSE 8080
ENTRYPOINT ["playhead"]
