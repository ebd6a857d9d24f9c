#!/usr/bin/env bash
# Builds the static release archive and the Debian package for Linux. Needs Go, git, GNU tar and dpkg-deb.
# Usage: [GOARCH=arm64] deploy/release.sh [OUTPUT_DIRECTORY]    (default: dist in the checkout)
set -euo pipefail
umask 022
source_directory="$(cd "$(dirname "$0")/.." && pwd)"
output_directory="$(realpath -m "${1:-$source_directory/dist}")"
staging_directory="$(mktemp -d)"
trap 'rm -rf "$staging_directory"' EXIT
cd "$source_directory"

architecture="$(go env GOARCH)"
SOURCE_DATE_EPOCH="$(git log -1 --format=%ct)"
export SOURCE_DATE_EPOCH

# list_link_targets prints the files to which the Markdown files link.
list_link_targets() {
	local page target
	git grep --only-matching --perl-regexp '\]\(\K[^)#:]+' -- '*.md' | while IFS=: read -r page target; do
		page="./$page"
		if [[ -f "${page%/*}/$target" ]]; then
			echo "${page%/*}/$target"
		fi
	done | xargs --delimiter '\n' realpath --relative-to=.
}

# copy_documentation DIRECTORY copies the manual, the configurations, the player, and every file to which those pages link.
copy_documentation() {
	{
		git ls-files -- '*.md' docs deploy player/src player/example player/package.json ':!deploy/debian' ':!deploy/release.sh'
		list_link_targets
	} | sort --unique | xargs --delimiter '\n' cp --parents -t "$1"
}

build_archive() {
	local name="coralreel_${version}_linux_$architecture"
	install -D -t "$staging_directory/$name" "$staging_directory"/bin/*
	copy_documentation "$staging_directory/$name"
	tar --create --gzip --sort=name --owner=0 --group=0 --numeric-owner --mtime="@$SOURCE_DATE_EPOCH" \
		--file "$output_directory/$name.tar.gz" --directory "$staging_directory" "$name"
}

build_package() {
	local root="$staging_directory/package" installed_kib
	install -D -t "$root/usr/bin" "$staging_directory"/bin/*
	install -d "$root/lib/systemd/system" "$root/usr/share/doc/coralreel" "$root/DEBIAN"
	cp -r deploy/systemd/. "$root/lib/systemd/system"
	install -D -m 0644 -t "$root/usr/lib/sysctl.d" deploy/sysctl/60-coralreel.conf
	install -D -m 0644 -t "$root/usr/lib/modules-load.d" deploy/modules-load/coralreel.conf
	install -D -m 0644 -t "$root/usr/share/coralreel" deploy/operator.sh
	copy_documentation "$root/usr/share/doc/coralreel"
	install deploy/debian/postinst deploy/debian/prerm "$root/DEBIAN"
	installed_kib="$(du -sk --apparent-size "$root" | cut -f1)"
	# In a Debian version, a tilde sorts a pre-release before its release.
	sed -e "s/@VERSION@/${version//-/\~}/" -e "s/@ARCHITECTURE@/$architecture/" \
		-e "s/@INSTALLED_KIB@/$installed_kib/" deploy/debian/control >"$root/DEBIAN/control"
	dpkg-deb --root-owner-group -Zgzip --build "$root" "$output_directory/coralreel_${version}_$architecture.deb" >/dev/null
}

CGO_ENABLED=0 GOOS=linux go build -trimpath -ldflags='-s -w' -o "$staging_directory/bin/" ./cmd/...
version="$(<internal/api/status/VERSION)"
mkdir -p "$output_directory"
build_archive
build_package
cd "$output_directory"
sha256sum coralreel_"$version"_*.{tar.gz,deb} | tee SHA256SUMS
