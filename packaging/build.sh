#!/usr/bin/env bash
# Builds release archives, Debian packages and SHA256SUMS in dist/.
# Usage: packaging/build.sh [VERSION]
# VERSION defaults to the first release in CHANGELOG.md. Give one such as 1.3.0-dev.1 for a build between releases.
# ARCHITECTURES selects the targets (default: "amd64 arm64").
set -euo pipefail
cd "$(dirname "$0")/.."

VERSION=${1:-$(awk '/^## / { print $2; exit }' CHANGELOG.md)}
VERSION=${VERSION#v}
if [[ ! $VERSION =~ ^[0-9]+\.[0-9]+\.[0-9]+(-[0-9A-Za-z.]+)?$ ]]; then
  echo "VERSION is '$VERSION', expected a semantic version such as 1.2.0 or 1.2.0-rc.1" >&2
  exit 2
fi
SOURCE_DATE_EPOCH=${SOURCE_DATE_EPOCH:-$(git log -1 --format=%ct)}
export VERSION SOURCE_DATE_EPOCH

output_directory=$PWD/dist
staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT
mkdir -p "$output_directory"
GOBIN=$staging_directory go install github.com/goreleaser/nfpm/v2/cmd/nfpm@v2.45.2

artifacts=()
for architecture in ${ARCHITECTURES:-amd64 arm64}; do
  name=hoptrace_${VERSION}_linux_$architecture
  release_directory=$staging_directory/$name
  mkdir -p "$release_directory/bin"
  CGO_ENABLED=0 GOOS=linux GOARCH=$architecture go build -trimpath -o "$release_directory/bin/" \
    -ldflags "-s -w -X github.com/curiocloud/hoptrace/internal/version.release=v$VERSION" ./cmd/hoptrace ./cmd/hoptrace-lab
  cp -r README.md CHANGELOG.md CONTRIBUTING.md SECURITY.md docs scenarios packaging/{config,debian,systemd} "$release_directory"
  rm "$release_directory"/scenarios/*.go
  # The manual links to the scenarios and the protocol definitions. Its links to other files of the repository become text.
  sed --regexp-extended --in-place 's,\[([^]]+)\]\((\.\./)?((journal|internal|reproducers)/[^)#]*)[^)]*\),\1 (`\3` in the repository),g' \
    "$release_directory"/*.md "$release_directory"/{docs,scenarios}/*.md
  cp --parents proto/hoptrace/v1/*.proto "$release_directory"
  cp packaging/{alerts.yaml,dashboard.json} wireshark/hoptrace.lua "$release_directory"
  (cd "$release_directory" && ARCHITECTURE=$architecture "$staging_directory/nfpm" package \
    --config debian/nfpm.yaml --packager deb --target "$output_directory/$name.deb")
  tar --directory "$staging_directory" --exclude "$name/debian" --sort=name --owner=0 --group=0 \
    --mtime "@$SOURCE_DATE_EPOCH" --create --gzip --file "$output_directory/$name.tar.gz" "$name"
  artifacts+=("$name.deb" "$name.tar.gz")
done
cd "$output_directory"
sha256sum "${artifacts[@]}" | tee SHA256SUMS
